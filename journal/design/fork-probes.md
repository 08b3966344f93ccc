# Elements that a fork need not visit

## The problem

Twelve public specifications were profiled on one thread, with counters per action. The evaluator took under a quarter of each run, and usually 5%. What the
replication protocols shared was forks over all messages whose branches could not fire:

| Specification | Lookups in inner tables per state | Cause |
|---|--:|---|
| Viewstamped Replication | 114 | Each branch began with `\E r \in replicas`, which is a variable that never changes |
| Raft with a bag | 20 | `UpdateTerm` compares every message, also a delivered one, with `currentTerm[m.mdest]` |
| BookKeeper | 29 | `msg.cid = c.id` reads a field that never changes |

A branch that reads anything has a subtree, so its flag is in the key of the table that lists the elements. That table then missed in most states.
A flag that no state has had yet is in the key too.

## Options

| Option | Outcome |
|---|---|
| Hoist loop-invariant conjuncts statically | Not built. It covers neither an index that depends on the message, nor a nested quantifier. |
| A table from the first reads to a mask of flags | Not built. It needs a new kind of table, and leaves the trees as they are. |
| **Read those parts before the fork**, so that each of their values has its own fork | Chosen. A further read cannot change a result, and tables need no change. |
| Decide by the current state whether that helps | Rejected on paper. The first state has the least terms, in which every message is relevant. |
| **Decide by probes of 48 flags, with sampled values for the parts** | Chosen. The parts may have 12 bits. |
| Add all parts that the probes request in one round | Built first. The few relevant messages then request wide parts, so a guard with two variables was not hoisted. |
| **Add only the most requested part in each round**, and keep those up to the last that ends further branches | Chosen. A variant of Viewstamped Replication to depth 13 fell from 9.3 to 7.3 s, and BookKeeper from 2.8 to 2.3 (with the fusion of filters). |
| Hoist in the forks of conditions too | Built and removed. It was meant for etcd, whose table misses fell only from 6.7 to 5.3 per state while its evaluations tripled. No time changed. |

A *probe* evaluates the branch of a flag up to its first query. Once a fork has had one miss per 32 flags, all of its flags are probed, and those whose branch ends
without a query get an empty subtree. That is *pruning*.

## Soundness

- A probe makes no query and records nothing. It knows only what the path to the fork has read, and the count of its flag. If it ends without a step, a hit or a fault, so does the branch in every state that reaches the cell.
- Sampled values only select the hoisted reads. They have the stamp of the probe's own branch, so they end with it. The selection is stored by cell, so every evaluation on a path makes the same queries.
- A probe has its own budget, and one that exceeds it or meets a new doubt proves nothing. An evaluation whose work is counted, as in a walk, makes no probe.

The first version was wrong: the test of a fold's keys is a speculation too, and ended the probe's. The comparison with the interpreter stopped etcd after 0.3 s, before any test had run.
A probe now asserts that it is still a speculation at its end.

`tests/differential/channels.rs` generates 60 specifications. All reach a probe, 40 hoist a read, and it catches three planted faults in them.

## Gains

Processor seconds of one optimized build with one change turned off, on one thread of a loaded machine. "All" ran twice, and the others once.

| Specification | All | Without hoisting | Without pruning |
|---|--:|--:|--:|
| Viewstamped Replication, depth 14 | 3.5, 3.5 | 6.4 | 3.9 |
| Raft with a bag, depth 28 | 6.0, 6.1 | 7.9 | 6.4 |
| Raft with joint consensus, depth 12 | 4.0, 4.3 | 4.4 | 4.3 |
| BookKeeper, depth 14 | 2.5, 2.4 | 2.7 | 2.6 |

Pruning is within the noise on all but the first. It also saves each thread one evaluation per message and fork.
