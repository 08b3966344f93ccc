# Flat liveness without stored edges

The code is `crates/liveness/src/member/pruning` and `check/pass.rs`. [The graph of cores](liveness.md) remains for sets, for counterexamples, and for what the pruning leaves open.

## Problem

Users must prove "never lost" at the size of their safety checks. The flat check copied every state in full, stored 8 bytes an edge, and then ran one fixpoint per property. These are single runs on
4 threads of a machine whose load was one to three times its cores, so they compare CPU seconds.

| Model | States | Safety | With liveness | Peak bytes a state | Largest costs |
|---|--:|--:|--:|--:|---|
| Outbox in Murphi, one update: a goal and a `leadsto` | 4.7e6 | 3.9 | 11.3 | 110 | Linking 24%, fixpoints 18% |
| Producer in Murphi: a goal | 2.6e7 | 24 | 62 | 109 | |
| Commit waves in PlusCal: `<>[]` under WF and SF | 1.6e6 | 2.4 | 8.0 | 253 | Linking 10%, fixpoints 22% |
| Batched outbox in TLA+: two `~>`, 19 constraints | 1.5e7 | 20 | Unfinished after 85 | Over 167 | Linking 20%, labels 10% |
| Notebook in TLA+: five properties, 13 constraints | 2.9e6 | 5.5 | Unfinished after 168 | Over 790 | Predicates on single states |

## Roofline

A state of the outbox costs 0.7 µs in the search, which skips about half of its firings and stores it. Any check that needs cycles must see every edge of the region once: unpacking the state twice (60 ns), firing all rules (200 ns), and one hash and
one prefetched cache miss for each of 7 edges (100 ns). That is half of the search. So the target of twice the time leaves about 300 ns for deciding *all* properties, and one pass of Tarjan's algorithm over a graph that does not fit the cache costs that much.
Stored edges cost at least 4.5 bytes each, or 36 a state, before any index. Both targets therefore need a design that decides while the edges are still in the cache.

## Options

The estimates are for the outbox. Only the last was built in full.

| Option | Time; bytes a state | Judgement |
|---|---|---|
| Compact stored edges and a parallel Tarjan | 2.3 times; 50 | Misses both targets, and a spilled graph thrashes |
| Emerson-Lei on edges grouped by label | Over 5 times in TLA+; 35 | Without static cycle classes it needs hundreds of closures |
| Drop a state once all its successors are decided, level by level | 1.7 times; 45 | One back edge keeps every ancestor undecided, and every retry is one |
| Learn monotone fields from a sample, verify them on every edge, and store only the other edges | 2.2 times; 30 | One rare step back repeats the pass. Stages need the other edges too. |
| For goals: from each state, search for a goal or a state with a greater hash | 1.9 times; 0 | No memory and no messages, but nothing like it exists for fair cycles |
| Members expand only their own states, and wait for remote facts | 2 times; 5 | Deadlocks on every cycle that crosses members |
| **Expand from the last level backwards, and decide each component when it is complete** | 1.8 times; 5 and the packed states | Chosen; see [the results](#results) |

## The design

A thread takes blocks of states from the last level to the first. Most successors lie one level deeper and are decided. The others go on a stack, and are expanded in batches of 128, since TLA+ tables and cache misses need batches.
Whenever that subgraph has doubled, Tarjan's algorithm decides each component that reaches no unexpanded state, and its states and edges are freed. The result per state is 15 bits: the goals that it reaches, and the queries
of which it reaches a fair cycle. So one expansion serves all properties.

I first planned a real depth-first search that expands ahead of itself. Its speculation has no bound, whereas decomposing at each doubling is linear and needs no prediction.

I expected that threads would need to claim states, and had designed wait-die locking for that. Without any claim, 4 threads expanded 1 to 5% of the states twice, because the subgraphs stay small. That
also answered the question of clusters. **Facts are a pure function of the state**, so any member can expand any state, and needs only a memo of the facts. Each member has the whole memo, and gets the others' facts between rounds.
Cycles that cross members then need nothing special, which ended the quadratic case of a long counter on two workers.

The first version found a node in the index of the graph, and then its facts: two cache misses and 14 bytes. Now a slot has a tag of 16 bits and the facts, in 5 bytes a state. Since the table depends on no shard, it also survives an epoch. After a fault, the survivors
copy it to the newcomers, and decided states are skipped.

Each member receives 16 bytes and makes two random accesses for each state of the whole search. That bounds the speedup at about 25 times, and the states at a seventh of one member's memory in bytes. Beyond that the stored graph is used as before.

## Why the verdict is the same

Call a state a *candidate* of a query if a path that satisfies the query's suffix leads from it to a fair cycle that satisfies the loop's conditions. A match has a candidate at the start of its suffix. The tests just before the suffix hold there, and if only tests precede
it, that is a start state. So a query without such a candidate has no match. Every other query is decided by the stored graph, except a fairness witness without stages, which any fair cycle matches.

The facts of decided states are exact, by induction over the time of their decision. Take a component *C* of the undecided states, all of whose other successors are decided.

- A fair cycle through *C* lies within *C*, or has a decided state. That state is then a candidate, and the cycle leads to it by allowed steps. So it is enough to search *C* for fair cycles, and to propagate backwards within *C*. That also covers a component
  that another thread has published in part, and a state that is decided early because it has every fact that it can have.
- The search within *C* is the usual refinement: a component that misses a weak obligation has no fair cycle, and one that misses a strong obligation has none through the states in which that is due. Its shortcut uses only that an action with a step is enabled.
- A lookup is exact because all reachable states are inserted first, and two that meet each other's tag mark the slot as ambiguous. Those have no shared facts: a task identifies them by their whole state, and expands them whenever it meets them. No hash is trusted.
- The findings that refute a query are set before the facts that cause them, and travel with each batch of facts. So a table that survives a fault has the findings of all its decided states. An interrupted evaluation publishes nothing.

The stored graph gives edges only to candidates and undecided states. The greatest fixpoint and the register of the suffix consist of candidates, so both are what they were, and so is the lasso. Members count their states before a pass, which must give the audited count,
and a successor that the table lacks is an internal error.

`crates/liveness/tests/reference` compares random Murphi models with the reference checker, and random graphs with a reference of their own. The graphs have step predicates, constraints given by predicates, up to 60 queries, and labels of two words. Each runs in random epochs of 1 to 4 members,
which end in the middle of a round and keep some tables. The result, with its lasso, must equal that of tags of 5 bits, and that without pruning. 300 graphs had 12,460 components of several states, 73,245 postponed states, 9,364 ambiguous ones, 107 overflows, 114 resumed passes and 99 copied tables.
Four planted bugs are each noticed within 300 seeds: deciding a component that reaches an unexpanded state, dropping a component instead of its due states, no propagation within a component, and facts in an ambiguous slot.

## Symmetry

A cycle of orbits does not tell which instances it takes, so a flat search with symmetry was always repeated without it. But if every permutation fixes a query, the states of an orbit have the same facts, because the fairness constraints
are closed under permutation. So a task follows *concrete* successors, and uses the canonical form only to find their slot. The argument above then holds on the concrete graph, in which deciding a state decides its orbit. No permutation is stored on an edge.

A violation still needs the second search for its lasso, and so does a query in a ruleset over a permuted scalarset, whose bits a permutation would exchange. TLA+ keeps its second search, since its `SYMMETRY` is an assumption.

Of 100 random models with interchangeable processes, 53 were verified in the first search. The planted bug follows representatives instead. **The first generator did not notice it in 2,000 seeds**: if each process cycles by itself, a cycle of orbits
has the steps of all of them. It takes a token that the processes pass around, which always lies with the first process of a representative, so that this one seems to be starved. The generator now has one.

## Stored edges

One component with most of the states overflows the pruning, so the stored graph had to become faster too. Eight fair counters modulo 7 (5.8 million states, 0.8 CPU seconds for safety) took 48 s and 122 bytes a state. Over half of that resolved the label of each edge again in each sweep.
Now an operation resolves all labels once, works on words of 64 nodes, and finds predicates in bits that the block keeps. Edges have the least width of their block. An obligation that has removed states gets its next turn sooner, since it has often removed one link of a chain.
Together that gave 17 s and 72 bytes in a development build; I did not measure the parts. That is still 20 times the search, whose states cost only 0.14 µs here.

## Threads and memory of a large check

These changes followed the [results](#results) below. With all but the fourth, one run each on 4 threads of a quiet machine, the outbox with 4.0e7 states took 15.1 s against 5.6 s for safety, and the batched
outbox 13.2 s against 5.2 s. Those ratios of 2.7 and 2.5 still miss the target. The run with 1.34e9 states, for which the first three are meant, was not repeated.

- Loading set 12 bytes a state aside for edges, so the packed states of a large graph went to disk although most checks need only the table. It now sets the table aside, and moves packed states to disk when the table or the edges need their memory.
- Each block that was loaded under pressure locked all 64 shards to discard their visited sets, and was written under one lock. Each unpacking took a context from one list. Now the sets are discarded once, at the start, and each thread has a file and a context.
- A sole member inserted its states in rounds of a million, which are four tasks for each of 32 threads. Its rounds are now 64 times as long.
- The number of threads assumed 12 bytes a state even if those could never fit, so the outbox in 400 MiB ran on one thread.
- The prefetch of a slot was the hottest instruction, with 9% of a whole run. Prefetches now have a loop of their own, in which their misses of the TLB can overlap.

## What failed

- **A starved stack.** The roots of a new block were pushed on top of the last pending states of the previous one. On a chain those few states kept the whole task undecided, until it overflowed. A test that counts work found it. Now they stay on top.
- **Draining at any round.** A new epoch loses stored edges, and a busy cluster could have restarted a long fixpoint for ever. So a run stops only during a pass, and before it links.
- **A violation in a prefix of the search** is not built. A lasso must not depend on the space or on when the check runs, so it could only be an early violation, as those of the random walks are.

## Results

Release builds on a quiet AMD EPYC with 32 cores. Each of the small cases ran three times on 4 of them, beside the others, alternating with its safety run. The times are seconds of wall time for the whole run.

| Model | States | Safety | With liveness | Ratio | Peak bytes a state |
|---|--:|--:|--:|--:|--:|
| Outbox, 3 documents, on 32 threads in 32 GiB; one run | 1.34e9 | 58 | 257 | 4.4; 3.0 in CPU time | 12 |
| Outbox, 2 processes and 2 documents | 4.0e7 | 6.0 to 6.5 | 17.7 to 20.8 | 2.9 to 3.3 | 31 |
| The same in 400 MiB | | 9.7 to 11.2 | 24.1 to 30.9 | 2.3 to 2.8 | 9 |
| The same on 4 workers of one thread | | 8.8 to 10.9 | 26.7 to 34.5 | 3.0 to 3.2 | 12 on the largest worker |
| Producer | 2.6e7 | 6.9 to 7.7 | 14.9 to 16.8 | 2.0 to 2.3 | 31 |
| Commit waves | 1.6e6 | 0.9 to 1.1 | 1.4 to 1.7 | 1.5 to 1.7 | 116, as for safety |
| Batched outbox | 1.5e7 | 6.1 to 6.5 | 16.7 to 17.9 | 2.7 to 2.9 | 31 |
| Notebook, 3 documents | 1.5e7 | 8.5 to 9.8 | 25.0 to 32.2 | 2.9 to 3.3 | 65 |
| Outbox with a violated goal | | 1.2 to 1.6 | 5.5 to 6.0 | 3.8 to 4.8 | |
| Eight counters in one component | 5.8e6 | 0.4 to 0.6 | 4.1 to 4.7 | 8 to 10 | 71 |

The notebook ends as incomplete because of the doubt about its constraint. The memory and the large run meet their targets. **The ratio of 2 is missed**, and my estimate of 1.8 was wrong. The search skips firings and drops repeated successors before
it looks them up, and the pruning can do neither, because it needs every label. With liveness, the search also evaluates every predicate once more to find failures. In a profile of the batched outbox, the lookups and the subgraph took about 35% and the labels over 7%;
a prefetch was the hottest instruction, probably by misses of the TLB. The liveness check of the large run kept only 15 of 32 cores busy. I have not profiled that. The likely cause is the loading: it sets 12 bytes a state aside for edges that it may never need, which there is half of the memory, so every packed block goes to disk under one lock.
