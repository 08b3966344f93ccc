# The start of a TLA+ run

## Problem

About 50 rows of the corpus were slower than in `164760f`. Most take under 0.3 s, so profiles of both builds were compared row by row.
Times are seconds on one thread of a shared machine, the least of five runs unless a range is given. Equal runs differed by up to 1.5 times, and
34 rows that seemed 8 to 40% slower took the same time in sum when they were run again.

## Causes

Each row shows all changes of this table together.

| Cause | Change | Row | `164760f` | Before | After |
|---|---|---|--:|--:|--:|
| An assumption that prints was evaluated twice. | The check keeps its lines. | Stones | 0.06 | 0.14 | 0.07 |
| Any `Print` in the source cost 2 million steps of the interpreter. | It ends after 50,000 if neither those nor short walks print. | Zab | 0.12 | 0.22 | 0.13 |
| The digest and the size check visited sampled values as trees. | Both cache parts. | Cosmos DB's refinement | 0.25 | 0.38 | 0.18 |
| Sampling saturated a layout for a search that ends at depth 3. | It stops at a shallow violation. | BookKeeper | 0.28 | 0.42 | 0.16 |

Sampling then still took 50 to 150 ms, of which invariants were up to 84%. It now tests them in one state of eight, and raises its budget by a quarter instead of doubling it
near saturation. With all of this, 171 rows of 25 ms to 5 s took 0.71 times as long as in `164760f`, by geometric mean.

A flag that the search itself evaluated no `Print` would have been free, but results would then depend on the member that finishes the run.

Signatures of fair actions serialized a shared subexpression at each use. Nodes are now interned, and the signature of a shared node is memoized by the bindings of its free registers.
KIP-853 takes 0.07 to 0.10 s instead of 0.15 to 0.19 (`164760f`: 0.12 to 0.17).

## Layouts depend on the seed

A small change of sampling made Kafka 1.5 times slower. Five seeds then took 2.9, 4.6, 4.7, 11.6 and 13.1 s. In the slow ones over an eighth of about 90 messages were late, so a message set lost its
flags. With a limit of a third they took 2.6 to 4.6 s. Under a symmetry the limit stays, since Notebook with 477 flags took over 10 s instead of 7.

Failed: starting walks in the states that have a new element found 75 to 101 of Kafka's messages against 89 to 96, and gained no time.

## Trying sets

The first planning round took 0.3 to 0.45 s, in runs whose search on sets takes 0.02 to 0.7 s.

| Change | Effect |
|---|---|
| The closed layout reuses the samples of the open one. | Preparation of the attempt guard takes 40 ms instead of 90, of PaxosCommit 12 instead of 22. |
| A specification with late values needs a budget of 0.7 s before its first pilot. | Exactly-once stays flat without a trial: 0.9 to 1.3 s instead of 1.2 to 2.0. |
| A probe that is already fast enough shortens the contest, and needs no second probe. | Attempt guard 0.45 instead of 0.59, ReplicaEngine 0.63 instead of 0.82. |
| A budget of 40 ms buys a round of that length. | SimpleRegular 0.06 to 0.08 instead of 0.15 to 0.23. With 10 ms, a binary search lost 0.2 s. |

A short contest for every model failed: Hermes took 1.0 to 2.1 s instead of 0.7 to 1.4. `Wave_large` once took 11 s after one, so the least contest grows with the terms of the model.
A pilot of a quarter of the length gained nothing.

## Left

- Elasticsearch's consensus has the early levels of Hermes, so it pays for a contest, and then ends at 123,000 states.
- A model that `164760f` moved to sets at once first searches 20,000 states flat, which takes 10 to 30 ms.
- `ASSUME PrintT(e)` evaluates `e`, as TLC does. `164760f` did not, so one row takes 0.35 s instead of 0.01.
- Long assumptions take 1.5 to 1.7 times as long in the interpreter, and Sailfish 1.5 times in the evaluator. Both profiles show the checks of comparability.

## The comparison with the interpreter

Comparing the first 1,000 states took up to 0.5 s on the thread that expands them, while a small search leaves the others idle. The interpreter sets that cost, so fewer
instructions would need fewer states, which is a weaker check. Member 0 now queues those states for up to 6 further threads, within the same 0.5 s of CPU time, and its result waits for
the queue. Successors are first compared as they are encoded, and normalized only after a difference. That can only find more differences, and each is checked again.
