# One layout for each space

## Problem

A TLA+ run had one layout. Sets need a closed one, so every specification paid for a pilot before its first state, and a flat search
restarted at each value that the pilot had missed. Learning and planning then stopped the search, whatever remained of it. On one
thread Slush took 2.5 s where its flat search takes 0.3, and CCF's commit reachability 3.5 s where `164760f` takes 0.3: it ran over
twenty pilots, because a counterexample also derived its layout again in level order.

All figures are single runs on a shared machine, where equal runs differed by up to 2 times.

## Options

| Option | Result |
|---|---|
| A short flat search before the pilot | Built first. It searched small models twice, and did not help above 16,384 states. |
| Restart the run on a closed layout once sets look promising | Not built. It repeats the pilot and the learning, and needs a second policy. |
| **The engine has two models, and a strategy selects one** | The flat search keeps its work, and the policy stays as it was. |

The second model is a function of the specification and the hints, so members prepare it independently. A throttle pauses its thread between
pilots. With one thread, or little memory, the search waits for it.

## The budget

A tenth of the age alone would keep PaxosCommit flat for 3 s, while sets need 0.3 s. So the expected remainder counts too, with a quarter.

| Forecast of the remainder | Result |
|---|---|
| A parabola through the logarithms of the levels | Useless before the peak: at 30,000 states it gave factors of 8 and over 999 where 368 and 27 were right. |
| The eighth power of the ratio of the last two levels | The B-tree has one large level among small ones. It moved to sets, overflowed, and took 3.7 to 6.6 s. |
| **The same, unless windows of three levels grow less** | With the retry below, the B-tree takes 0.4 to 0.6 s. |

A state counts with at most 3 µs, since Raft, with 267,000 costly states, otherwise spent 0.6 to 1.6 s on pilots. After an overflow with few states,
the next search first finds four times as many state by state.

Screening on submodels rejected Hermes and Notebook, which gain 2 times or more on sets, so a prepared model always gets a contest. That costs
exactly-once and Elasticsearch's consensus about 0.4 s each. The early levels of the latter look like those of Hermes, and it ends at 123,000 states.

## Forecasts that were too high

Once bags ran on sets and long searches moved without a probe, two short searches took two to three times as long as in the flat space. Both had a budget from a wrong forecast.

- Raft to depth 10 expected 40 times its states before its last level, which is not expanded, and prepared sets. The forecast now ends at `--max-depth`.
- `models/Commit.tla` with 3 processes and 4 documents expected 10.8 times its first 120,000 states, where 4.4 was right. The parabola gave 5.5. It now limits the budget if its peak is at most a third of
  the levels ahead, and the other forecast is below its maximum. Without the second condition, `Notebook_large` would get 3.9 where 564 is right.

Processor seconds on one thread, with development builds on a heavily loaded machine. Each row shows one of the two changes.

| Model | Before | After | `--space flat` |
|---|---|---|---|
| Raft | 4.7, 5.6 | 2.0, 2.0, 2.1 | Not measured |
| Commit | 8.2, 9.5, over 14.5 | 3.3, 3.4, 3.4, 5.0 | 3.2, 3.5, 3.7 |

The run of 5.0 s was slowed so much that the share of its age paid for the preparation. The limit of a third was chosen on five models: Commit's peak was 0.30 ahead, and that of `Notebook_medium`, which gains from sets, 0.38.
The tentative move keeps the higher forecast, because on several threads it is decided at later levels, where the parabola gave a third to half of Notebook's remainder.

What failed: requiring faster submodels for a shorter remainder. Commit's submodels gave 21,000 to 194,000 states a second, so 2 of 4 runs still moved, and the others still paid for the preparation.

Not fixed: `Notebook_symmetry` moves to sets and took 12 to 22 s, against 11.5 s in the flat space. Its early levels equal those of `Notebook_medium` in shape.

## Counterexamples

Timing now selects the layout, and the least state of a level depends on the layout.

| Option | Why not |
|---|---|
| Always derive the schedule in the flat space | It cannot hold the states of a large search on sets. |
| Always derive it in the closed layout | A deep defect of a flat model would be searched for twice. |
| A decision that depends only on counts | The planner is timed. |

The exponent of the digest is a sum over the atoms of a state, and the same in every layout up to a constant. So the least exponent is a shortest
path in a diagram, and it selects the violating state and each predecessor, and the states of a lasso: 58 of 58 liveness violations have the same schedule in both spaces. States that a declared symmetry exchanges are still selected
by their words. The flat space repeats such a search at any size. An earlier limit of 2^26 states let timing select among the counterexamples.

## Result

Release builds, whole process, one thread, three alternating runs, in seconds. The gains also include other changes to the flat search.

| Case | `164760f` | After |
|---|---|---|
| Slush | 0.6 to 0.8 | 0.3 to 0.4 |
| B-tree | 1.8 to 2.1 | 0.6 |
| Raft | 3.1 to 4.5 | 2.8 to 3.7 |
| ReplicaEngine | 14.2 to 17.6 | 1.0 to 1.3 |
| `Wave_medium` | 2.9 to 3.1 | 1.0 to 1.2 |
| `Notebook_medium` | 13.1 to 13.6 | 4.2 and 4.3 on sets, 6.0 flat |
| `Notebook_refinement` | 24.1 to 24.5 | 5.2 on sets, 6.0 and 6.7 flat |
| Hermes | 1.0 to 1.5 | 1.6 to 2.1 |
| PaxosCommit | 0.2 to 0.5 | 0.3 to 1.2 |
| Elasticsearch's consensus | 0.8 to 0.9 | 1.2 to 1.4 |

The last three are losses. The first two of them ran as native code from the start, and now wait for the flat search, a pilot and the learner.
Notebook's probes are about as fast as its flat search, so timing decides: with three documents it took 8.6 s, 27.6 s and over 30 s.
