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

Under symmetry the graph holds concrete states. A cycle of orbits would need a permutation on each edge to tell which instances
it takes. The layered space is concrete anyway, and the flat space expands each orbit, so the counts stay those of safety.

## Limits

- The flat graph cannot spill. `producer` peaked at 3.7 GB with liveness and 0.4 GB without.
- A lost member takes its part of the running property's fixpoint with it, so that property is repeated, even if only its lasso
  was missing. Decided properties are not.
- A core is one task, so a plan with few cores uses few threads.
