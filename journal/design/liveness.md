# Liveness on a graph of cores

## Problem

"Stays possible" accepts a livelock, so users needed `leadsto` under weak and strong fairness, on a cluster, in
both state spaces. The first implementation stored no edges: each sweep expanded the unmarked states again and asked
the owner of every successor. That cost up to 17 times the safety check on models whose paths to the goal change
level often. A fairness fixpoint needs hundreds of backward closures, so it could not be built on such sweeps.

## Options

- **Witness walks**, as in PReach. The user must name the unhelpful rules, and a failed walk proves nothing. Not built.
- **Sweeps with queries and replies**, the first implementation. One byte a state, and it could spill. A violation took
  235 processor seconds on 128 million states, nearly all in sweeps that revisited every stranded state.
- **OWCTY, forward only.** It needs no edges, but "stays possible" is backward, so there would be two mechanisms. Not built.
- **Tarjan's algorithm.** Linear, but sequential and explicit. It is the reference of the tests.
- **Stored forward edges between cores, with replicas of remote targets.** Chosen. A closure reaches a local fixpoint in
  each round, so one machine needs one round per closure. A layered edge holds its residual action, so a preimage is one
  memoized call. Reverse edges would give a worklist, but double the memory; version stamps and sweeps against the order
  of the search do nearly as well.

## What each change gained

Processor seconds on one thread of a loaded machine, one run each, for the outbox at `typical` (3.6 billion states,
60 fairness constraints, two instances of each property). The same plan of 28 cores explored it in 2.1 to 2.6 s.

| Version | Stays possible | Eventually happens |
|---|--:|--:|
| Constraints in reverse order of declaration, round robin | 3.0 | 30.7 |
| First turns by the lowest layer that a guard reads, then equal shares of work; a difference memoizes its inverse | 2.1 | 8.0 |
| First turns by the highest layer instead | 2.9 | 3.5 |

The middle column is noise: nothing changed for it after the second row. The trace of the first row showed why order
matters. A relay's rule begins in the lowest layers, so each of its turns traversed the whole diagram, in 200 ms. A worker's
rule took under 10 ms, and removing its states shrank the diagram until the relay's turns took 5 ms too. The guess that the
*lowest* layer predicts the cost was wrong: a guard that is mostly false at the top never gets there.

**Cyclic steps.** A crash increments a counter, so no cycle contains one, but a plain fixpoint discovers that once for every
value of every budget. The classes of `sets/src/symbolic/cycles.rs` remove such steps beforehand, in 5 ms. This was designed in
from the start, and its gain was not measured alone. Both spaces use the same classes, because the result of the fixpoint
selects the lasso.

**Inherited goals.** In the flat space a state that has a successor which reaches every goal needs no edges, and blocks are
linked against the order of the search. With that, `producer` (26 million states, 8 threads) took 18.0 s against 9.4 s for
safety. The outbox with one update (4.7 million states, flat) took 22 processor seconds with both kinds, against 7.8.

**Trimming.** A turn removes only the end of a chain, which is quadratic on a long one. Dead ends are trimmed after every
third turn of each constraint; the outbox ends before or at its first trimming.

## Counterexamples

They come from breadth-first searches through the same graph, not from a new search in level order: `SCAN_OUTBOX=false` at
`typical` spends 0.04 s on its path. Every choice is the least state, and the greatest fixpoint does not depend on the order of
the turns, so the cost-driven schedule cannot change a lasso.

A cycle of orbits would need a permutation on each edge to tell which instances it takes. The layered space is concrete
anyway. The flat space used to expand each orbit, which took over 150 s and 1.4 GB for 1,360 orbits of 2^29 states. Now such a run
starts again without symmetry, as TLA+ does, and reports the counts of its first search: 0.1 s. Restarting always would have been
simpler, but repeats the search of the outbox, which is on sets.

## Fewer rounds

Each operation of the fairness fixpoint was a round, about 1,000 for `typical`. Linking now reports whether a cyclic edge leads to
another member. If none does, each member runs the whole fixpoint in one round, and if there is no cyclic edge, core by core. A round also
runs a list of operations, and the states are no longer redistributed first. With a key as its core, `typical` takes 17 liveness rounds on 4
workers. Gathering the cores by their cycle classes would give this without a key, but puts a model without classes on one member; not built.

## Deep flat graphs

Emerson-Lei needs as many passes as the graph is deep: CoffeeCan with 1,000 beans took over 70 s. Tarjan's algorithm gives the same
greatest fixpoint if each component keeps the set of obligations that it can reach. It takes 0.7 s there, and it finishes slow closures too.

It is sequential, and bound by cache misses: 5.9 s on the 3 million random states of `mixing_liveness`. So sweeps
run until they have cost what a decomposition would, and the first decomposition gives up when its stack has 65,536 nodes. That took the
whole run from 11.7 s to 8.2 s (164760f: 10.5 s; one loaded thread, one run each).

## Spilling

On 6 workers of 120 MiB, `mixing_liveness` ran out of memory after the loss of two. A state cost about 150 bytes, most of them replicas
and subscriptions. Now a register is one bit per node, and the index holds no states: only reachable states are looked up, so a 32-bit tag
is exact if the rare equal tags go to a map. States, edges and subscriptions are immutable arrays, which go to disk if memory is scarce
when they are created. A state that no query leaves gets no edges. With 0, 2, 3 and 4 workers killed, the run took 8.5, 14.6, 14.5 and 20.6 s.

## Limits

These are the limits of stored edges. The flat space now [needs them](liveness-pruning.md) only for some properties.

- A flat graph keeps 12 bytes a state in memory, and a path search 8 more.
- A flat graph on several members still needs a round per operation and per change of member along a path.
- Learned relations have no cycle classes, so their fixpoint follows every step. `wave-large` with liveness took 39 s against 9 s for safety.
- A lost member takes its part of the running property's fixpoint with it, so that property is repeated, even if only its lasso
  was missing. Decided properties are not.
- A core is one task, so a plan with few cores uses few threads.
