# Measurements before version 0.4

These were the published figures until version 0.4.0 replaced the storage, the recovery and several reductions. They remain the only ones for separate machines, other checkers, simulation and validation.
[Performance](../../docs/performance.md) has the current figures. Its one-thread cases ran 26 at a time, so they do not compare with those below.

## Method

Unless a section says otherwise, figures are from commit `f242ef6` on an otherwise idle virtual machine with 32 AMD EPYC
cores. Seconds are of the whole process, compilation and planning included: the median and the range of three runs, which
alternated with those of the release `164760f`. Each run has a new data directory, and so no remembered plan. The one-thread cases
ran 9 or 15 at a time. A plan depends on timed trials, and the host has other tenants.

## Cost of the checks of version 0.3.0

Commit `009b3c3` is slower than those of the other sections. It compares the first 1,000 states of a search with the
interpreter, searches for shallow violations when a closure overruns, has a stronger digest under a TLA+ `SYMMETRY`, takes walks before
a verdict under a `VIEW` or `SYMMETRY`, checks fair actions for errors, and commits with two fsyncs. These are seconds on the same kind of machine, for three runs of each commit in turn:

| `check` | Threads | `e242e8c` | `009b3c3` |
|---|---|---|---|
| `models/outbox.m --skip-liveness` | 1 | 2.5 (1.5 to 5.0) | 1.9 (1.7 to 2.3) |
| `models/outbox.m` | 32 | 1.3 (1.1 to 1.4) | 1.1 (1.0 to 1.1) |
| `models/outbox.m --const UPDATE_COUNT=1 --skip-liveness --space flat` | 1 | 0.79 (0.68 to 0.84) | 0.83 (0.73 to 0.88) |
| `models/Outbox.tla` | 1 | 0.19 (0.16 to 0.20) | 0.48 (0.46 to 0.72) |
| CCF's consistency model | 1 | 10.6 (9.8 to 11.3) | 12.6 (12.4 to 13.5) |
| PaxosCommit | 1 | 0.20 (0.18 to 0.26) | 0.64 (0.46 to 1.6) |
| A notebook specification with `SYMMETRY`, 2.7 million states | 1 | 10.0 (9.2 to 10.4) | 16.3 (14.3 to 16.9) |
| A commit protocol in PlusCal with liveness, 1.6 million states | 1 | 1.3 (1.2 to 1.5) | 2.8 (2.6 to 3.1) |
| All graphs on a scalarset of 8, `--space flat` | 1 | 2.3 (2.1 to 2.3) | 2.5 (2.5 to 2.6) |

With liveness and 4 threads, `models/outbox.m --const UPDATE_COUNT=1 --space flat` took 2.5 (2.4 to 2.6) with `e242e8c` and 2.9 (2.8 to 2.9) with `da1c8d5`.
100 checks of two states in a row, on a cluster of 5 local nodes, took 2.9 (2.4 to 3.0) with `e242e8c` and 3.1 (2.9 to 3.3) with `ca0d6a5`.

## Murphi

Without other options, a case checks safety alone:

```sh
fleetcheck check models/outbox.m --symmetry off --skip-liveness --deadlock off --threads 1 --data-dir "$(mktemp -d)"
```

[Benchmark](../../docs/benchmark.md#cases) describes the cases. Except for the row with default options, the outbox cases ran on a
copy of `models/outbox.m` without fairness and covers, which has the same states.

| Case | States | One thread | 32 threads | `164760f`, medians |
|---|---|---|---|---|
| `typical` | 3,629,693,235 | 1.67 (1.06-1.93) | 0.60 (0.58-0.64) | 1.76; 0.63 |
| `typical` with default options: symmetry, deadlock and eventual delivery | | 4.17 (3.78-5.87) | 0.98 (0.92-1.20) | 3.73; 2.07 |
| `typical` with `--search levels` | | 15.2 (14.1-15.7) | 1.65 (1.60-3.26) | 19.2; 2.11 |
| `typical` with `UPDATE_COUNT=3` | 1,209,210,023,924 | | 1.70 (1.48-2.27) | -; 2.52 |
| `typical` with `UPDATE_COUNT=4` | 253,202,517,204,236 | | 11.5 (10.6-42.8) | |
| `two-phase-3` | 897,356,812,482 | 0.18 (0.17-0.40) | 0.20 (0.19-0.21) | 0.39; 0.28 |
| `skew` | 28,992,004,477 | 1.97 (1.85-2.60) | 0.65 (0.61-0.76) | 2.01; 1.25 |
| `fifo` | 2,751,049,177 | 4.50 (4.44-4.93) | 0.92 (0.82-0.96) | 7.77; 1.76 |
| `german` | 22,031,028 | 0.14 (0.13-0.15) | 0.16 (0.15-0.18) | 0.39; 0.28 |
| `flash` | 23,250,490 | 0.87 (0.70-0.92) | 0.55 (0.53-0.56) | 0.60; 0.43 |
| `deep-pipeline` | 9,998,750 | 1.09 (1.07-1.49) | 1.07 (1.01-1.12) | 2.68; 2.24 |
| `top-spin` | 19,958,400 | 3.83 (3.74-4.03) | 0.38 (0.37-0.40) | 4.73; 0.40 |
| `chain-replication` | 13,782,226 | 3.01 (2.83-3.07) | 0.90 (0.65-1.37) | 3.25; 0.53 |
| `replicated-log` | 11,417,868 | 8.04 (4.21-8.51) | 0.74 (0.73-0.77) | 8.67; 1.15 |
| `producer` | 26,288,038 | 18.7 (18.6-18.8) | 1.49 (1.45-1.50) | 22.1; 1.43 |

No other checker has confirmed the counts of `fifo` and of four or more updates.

## TLA+

Public specifications, unchanged, and two commit protocols that are not in this repository. Default options.

| Specification | States | One thread | 32 threads | `164760f`, medians |
|---|---|---|---|---|
| Protean's outbox | 1,653,745 | 0.23 (0.23-0.26) | 0.34 (0.30-0.40) | 0.44; 0.33 |
| PaxosCommit | 1,321,761 | 0.38 (0.38-0.68) | 0.34 (0.30-0.35) | 0.21; 0.35 |
| AwaAttemptGuard | 3,232,584 | 0.77 (0.76-1.18) | 0.64 (0.56-0.83) | 0.71; 0.49 |
| Elasticsearch's ReplicaEngine | 13,758,684 | 0.87 (0.81-0.94) | 1.13 (1.05-1.14) | 15.2; 1.51 |
| Hermes | 974,062 | 1.04 (0.97-1.51) | 0.61 (0.46-0.92) | 0.94; 0.78 |
| Exactly-once messaging | 3,630,910 | 1.32 (1.30-1.54) | 0.40 (0.36-0.45) | 3.03; 0.44 |
| Neon's reconfiguration | 1,275,904 | 2.52 (2.51-2.61) | 0.63 (0.59-0.68) | 16.4; 1.13 |
| Kafka's replication | 2,366,217 | 4.27 (3.79-4.35) | 0.77 (0.74-0.79) | 12.9; 0.91 |
| CCF's consistency | 2,793,475 | 10.3 (9.67-11.8) | 1.11 (1.07-1.25) | 18.5; 2.87 |
| A commit protocol in PlusCal | 1,644,484 | 0.91 (0.91-0.96) | 0.36 (0.33-0.38) | 2.15; 0.44 |
| The same, with larger bounds | 5,220,320,974 | | 6.13 (6.09-10.6) | |
| A commit protocol with a set of messages | 2,883,395 | 2.62 (2.51-4.00) | 0.59 (0.55-0.61) | 9.44; 0.91 |

In single runs on one thread of a loaded machine, tlx took 11 times as long by the geometric mean of eight public rows, and TLC 130 times on six.
On CCF tlx is faster: 6.6 to 9.4 s on one thread.

## What is slow

| Kind of run | Example |
|---|---|
| Rules that rewrite most of the state, such as a sorted insertion into a network. A state takes about 15 bytes. | `producer`, `top-spin` |
| Wide states with correlated parts | `chain-replication`, `replicated-log` |
| Variables with nearly as many values as there are states; `SYMMETRY` or `VIEW` | CCF; Neon, at 45 bytes a state |
| A depth, or a deep shortest counterexample | `--search levels` |
| Millions of levels, each of which takes about 500 bytes | A counter |

`producer` takes 1.1 to 1.5 times as long on one machine as in the first release, `b8ecdee`. The [journal](flat-storage.md) has the attempts to close that gap.

## Rumur and Spin

Rumur 2022.08.20 and Spin 6.5.2 ran earlier, on two machines of the same type, with the
[benchmark's settings](../../docs/benchmark.md#method). Their times exclude compilation. Those with an asterisk are single runs on a
shared host, where a checker took up to twice as long.

| Case | Rumur, 1 thread, s | Rumur, 32 threads, s | Spin, 1 thread, s |
|---|---|---|---|
| `small`, 4,661,656 states | 108.6 | | 12.5* |
| `medium`, 39,531,570 states | 1,048* | 27.9 | 149.8* |
| `german` | 427.1* | 12.6 | |
| `flash` | 322.8* | 8.7 | |
| `worker-pool` | 120.5 | 5.5 | |
| `chain-replication` | 137.4 | 5.4 | |
| `hot-counters` | 27.3 | 2.6 | |
| `top-spin` | 98.3 | 3.9 | |
| `deep-pipeline` | 7.6 | | |

With a million levels, on one core of a shared machine and without link-time optimization, `token-bucket` (35 million states) took 6.7 to
7.3 s against one run of Rumur in 40 s. `log-window` (31 million states of 300 bits) took 13 to 21 s, and Rumur was unfinished after 70 s.
A tenth of the levels took 0.6 to 0.7 s and 1.7 to 1.9 s.

## Clusters

One-core virtual machines with 4 GiB and 3 coordinators. Their speeds differ by a factor of 2 or more, and their traffic is tunnelled on that same core. Seconds are from
submission to the saved verdict, without remembered plans. The builds are from shortly before `f242ef6`; the
[journal](flat-scale-out.md) says where the time goes.

| Flat run, safety | States | One machine | 8 workers | 64 workers | 495 workers |
|---|---|---|---|---|---|
| `replicated-log`, `MAX_TERM=3` | 97,134,133 | 196 | 25, 26, 27 | 7.9, 9.1, 9.2 | |
| The same with `KEY_COUNT=2` | 687,571,087 | 1,390* | | 34, 39, 39 | |
| The same with `MAX_TERM=4` | 3,713,506,283 | 7,500* | | | 36, 39, 40 |
| `producer` with 4 messages | 148,784,046 | At least 260 | 33, 39, 42 | 9.6, 10.0, 11.2 | |
| With 5 | 646,620,556 | 1,130* | | 31, 35, 37 | 10.3, 10.3, 10.8 |
| With 6 | 2,269,577,944 | 3,970* | | | 21, 23, 23 |
| Neon `t3_l3` | 17,935,823 | 113 | 14, 17, 17 | 7.2, 7.8, 7.9 | |
| Neon `t4_l4` | 2,759,171,312 | 17,400* | | | 91 |

One machine's time is at the mean rate of 10 to 16 machines, with an earlier build without link-time optimization, which favours the speedups. An asterisk extrapolates it by the number of states.
So 8 workers are about 7 times as fast as one, 64 are 14 to 36 times, and 495 are 110 to 190 times. The longer runs gain more.

| Run on sets | 8 workers | 64 workers | 495 workers |
|---|---|---|---|
| `typical`, default options | 2.7, 3.1, 3.2 | 3.2, 3.5, 3.5 | 1.9, 3.1, 4.3, 4.9 |
| `UPDATE_COUNT=3`, safety | 5.7, 6.4, 6.5 | 4.0, 5.0, 5.5 | 3.0 |
| `UPDATE_COUNT=4` | | 18, 23, 70 | 6.9, 7.2, 7.3, 12; two were unfinished after 30 |
| `UPDATE_COUNT=5`: 39,923,981,396,950,988 states | | | 59 and 83, with different plans and equal digests |

Commit `3582542f` is slower on 497 such workers: 8.7, 10.9 and 13.8 s for `typical` with default options, and 68 s for the replicated log with 3.7 billion states.
Neon `t4_l4` was explored after 135 s and audited after 173 s, and still waited at 210 s for its walks, which [all workers now share](../../docs/simulation.md#under-a-view-or-symmetry). The [journal](where-the-time-goes.md) has each phase.

A search on sets spreads over small machines only if the model has a [key](../../docs/architecture.md#plans), and its time varies with the plan.

| Fault at about half time; single runs | Workers | Without, s | With, s |
|---|---|---|---|
| Neon `t4_l4`, one worker paused | 495 | 91 | 138 |
| Neon `t4_l4`, a third partitioned | 495 | 91 | 178 |
| `producer` with 5 messages, one worker paused | 64 | 38 | 52 |
| The same, a third killed | 64 | 38 | 80 |
| `UPDATE_COUNT=4`, a third killed | 64 | 23 | 29 |
| `replicated-log`, `MAX_TERM=3`, one worker with a tenth of a core or 1 Mbit/s throughout | 64 | 9 | 10; 12 |

No fault changed a count.

## Simulation

The 16 held-out [deep defects](../../docs/benchmark.md#deep-defects), with 20 seeds each, on one thread of a loaded machine. Times include start-up,
shrinking and replay. The [journal](simulation.md) has the method.

| | `simulate` | `tlc -simulate -depth 200` |
|---|---|---|
| Median time for each of the 12 defects in TLA+ | 0.20 to 0.66 s | 2.0 s to over 10 s |
| The same for the 4 in Murphi | 0.41 to 2.7 s | |
| Steps a second on the nine public specifications, geometric mean | 741,000, of which a third replay an earlier path | 64,000 |

`check --deadline 20s` on 4 threads finds 15 of them.

## Validation and concurrent runs

These figures are from earlier commits. Each journal has the method.

| Subject | Run | Result |
|---|---|---|
| [`validate`](log-validation.md) | Whole states of the outbox models on 4 cores: TLA+, 0.4 kB a line; Murphi, 1.9 kB | 220,000 to 237,000 lines a second; 155,000 to 199,000 |
| | The same on one core | 75,000 to 83,000; 66,000 to 78,000 |
| [Concurrent runs](concurrent-runs.md), on 64 one-core machines | 1,000 runs of 10^3 to 8 x 10^8 states, 128 at a time | 39 and 44 s, against 224 s one at a time |
| | The same, with the leader and 21 workers killed | 59 s, every count right |
| | 140 small checks beside a run of 1.6 x 10^9 states | p99 of 0.64 s |
| | Tiny runs from 128 clients | 356 a second |

## The first baseline

[`faab534`](baseline.md) against `f2acab5e`, on the Murphi models of `faab534`: three alternating runs on 32 AMD EPYC cores, seven cases side by side on four cores each.
The first attempt failed at once, because `faab534` has no single-machine `check`. So both commits ran with `--local-cluster 1 --threads 1 --memory-limit 12GiB --skip-liveness`, and a timeout of 40 s.

| Model | States | `faab534`, s | `f2acab5e`, s |
|---|--:|---|---|
| `chain_replication.m` | 13,782,226 | 6.22, 6.54, 8.38 | 2.65, 3.20, 4.45 |
| `top_spin.m` | 19,958,400 | 17.0, 18.6, 23.1 | 3.55, 3.68, 4.16 |
| `hot_counters.m` | 17,308,657 | 4.33, 4.41, 5.00 | 0.12, 0.13, 0.14 |
| `worker_pool.m` | 23,141,376; `f2acab5e` counts 67,249 | 3.32, 3.49, 4.66 | 0.16, 0.16, 0.16 |
| `deep_pipeline.m` | 9,998,750 | 4.21, 4.58, 5.47 | 3.36, 4.28, over 40 |

The slow run of `deep_pipeline.m` had 2.7 million states at the timeout. Its cause is unknown. `f2acab5e` applies symmetry reduction by default, so the row of `worker_pool.m` compares unequal work.

The outbox model of `faab534` gave no comparison. That commit turns deadlock detection off for a model that declares liveness, and `f2acab5e` does not, so it reported a deadlock. Both need `--deadlock off`.
`faab534` took 1.36 to 1.63 s with one update, and was unfinished after 40 s with two.
