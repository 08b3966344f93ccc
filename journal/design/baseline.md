# Baseline

## The cost of doubts and bounded spilling, against `9e36f784`

Release builds of `9e36f784` and `cf776487` ran alternately, three times, on an otherwise idle virtual machine with 32 AMD EPYC cores, with a new data directory
for each run. The one-thread cases ran at the same time, as separate processes. The newer build had `--allow all`. Every run was verified, with equal state counts.

| Case | Threads | States | `9e36f784`, s | `cf776487`, s | Ratio of medians |
|---|---|---|---|---|---|
| `Outbox.tla` | 1 | 37,214 | 0.48, 0.50, 0.48 | 0.50, 0.47, 0.55 | 1.04 |
| Protean's outbox, TLA+ | 1 | 1,653,745 | 0.49, 0.41, 0.37 | 0.44, 0.41, 0.96 | 1.07 |
| Paxos Commit, TLA+ | 1 | 1,321,761 | 0.67, 0.73, 2.24 | 0.47, 0.45, 0.50 | 0.64 |
| Awa's attempt guard, TLA+ | 1 | 3,232,584 | 1.26, 1.32, 1.06 | 1.39, 1.56, 0.83 | 1.10 |
| Hermes, TLA+ | 1 | 974,062 | 1.74, 1.41, 1.09 | 1.14, 1.66, 1.34 | 0.95 |
| Neon, TLA+ with `SYMMETRY` | 32 | 1,275,904 | 1.14, 1.05, 1.03 | 1.03, 1.03, 1.05 | 0.98 |
| `outbox.m`, default options | 1 | 611,052,972 | 3.35, 2.46, 4.28 | 3.05, 3.31, 5.24 | 0.99 |
| | 32 | | 1.09, 1.03, 1.20 | 1.09, 1.26, 1.09 | 1.00 |
| `outbox.m`, flat with liveness; 1 update, 2 crashes, 2 timeouts | 32 | 14,247,583 | 14.06, 11.30, 11.68 | 11.48, 11.90, 13.75 | 1.02 |
| Replicated log, flat | 1 | 11,417,868 | 8.24, 7.70, 7.78 | 7.88, 7.68, 7.97 | 1.01 |
| With `MAX_TERM=3` | 32 | 97,134,133 | 7.14, 6.18, 5.84 | 5.80, 5.75, 6.13 | 0.94 |
| On a local cluster | 8 workers of 1 | | 18.20, 17.08, 19.80 | 17.75, 16.68, 18.34 | 0.98 |
| With one worker wiped after 9 s | 8 workers of 1 | | 22.19, 23.57, 22.50 | 27.54, 21.79, 24.58 | 1.09 |

The ranges of every slower case overlap. The 27 to 31 s against 21 to 23 s that a loaded machine had shown for the cluster were noise.
The wipe led to [a rule for sharing a lost range](../bugs/engine/many-losses-drop-healthy-shards.md#on-an-idle-machine).

The one case with a `VIEW` lacked its `--library` there. So two such models ran later, alternately, on 8 threads of a shared machine. These are user CPU seconds.

| Model with a `VIEW` | States | `9e36f784` | `bb78297c` |
|---|---|---|---|
| Kafka 3.5 | 2,366,217 | 6.35, 6.55, 6.56 | 6.68, 6.50, 7.11 |
| Nano, medium | 530,587 | 2.93, 2.97, 2.96 | 13.96, 14.19, 12.89 |
| The same without `TypeInvariant` | | 2.47 | 2.75 |

**Nano takes 4.7 times as long, and this is not fixed.** Its type invariant reads a hidden variable, so it is [appended to the view](doubts.md) and evaluated for every successor.
That explains about three times the invariant's earlier 0.5 s, but not 11 s. The profile is led by the evaluator's membership tests, and the run reports that the values which the view reads rarely recur.
The untested guess is that the view is memoized as a whole, which loses the invariant's own cache.

## Sets of states against `b8ecdee`

Commit `b8ecdee` is the last with one bitmap per core. It ran alternately with `7c19cbe`, three times, on an otherwise idle
virtual machine with 32 AMD EPYC cores. The options were `--symmetry off --skip-liveness --deadlock off`, with a new data
directory for each run. The one-thread cases of a commit ran at the same time, as separate processes. Every state count
was the expected one, and both commits gave a schedule of 36 steps for the deep defect.

Seconds are medians with ranges, and memory is the worst run's. To save time, `b8ecdee` ran its three longest cases once
and `skew-small` twice. The host delayed its second repeat by 94 processor-seconds, and the other five by 2 to 20.

| Case, one thread | `b8ecdee`, s | `7c19cbe`, s | Speedup | Target | Peak MiB, before | After |
|---|---|---|---|---|---|---|
| `typical` | 245.7 | 2.53 (2.03-2.66) | 97 | 40 | 15,042 | 158 |
| `skew-small` | 47.3, 51.4 | 0.41 (0.41-0.63) | 120 | 40 | 2,046 | 51 |
| `two-phase` | 6.81 (6.69-9.56) | 0.10 (0.09-0.30) | 68 | 20 | 620 | 37 |
| `german` | 2.56 (2.51-3.03) | 0.11 (0.10-0.47) | 23 | 10 | 199 | 49 |
| `fifo-large` | 236.9 | 2.54 (2.33-2.90) | 93 | 10 | 10,270 | 146 |
| `fifo-small` | 4.93 (3.69-5.08) | 0.44 (0.43-0.67) | 11 | 7 | 292 | 57 |
| `chain-replication` | 4.72 (4.36-6.28) | 4.77 (2.45-5.63) | 1.0 | 3, missed | 715 | 573 |
| `flash` | 5.47 (4.85-6.08) | 1.93 (0.96-2.23) | 2.8 | 3, missed | 231 | 129 |
| `typical`, `--search levels` | 245.7 | 22.8 (22.8-51.6) | 11 | 8 | 15,042 | 1,382 |
| `typical`, `RETAIN_AGED_RECORDS=false` | 148.5 | 22.0 (14.0-36.4) | 6.8 | 5 | 9,745 | 1,010 |
| `worker-pool` | 2.44 (2.23-2.57) | 0.08 (0.08-0.26) | 30 | 0.83 | 152 | 34 |
| `hot-counters` | 1.48 (1.04-1.82) | 0.56 (0.37-1.65) | 2.6 | 0.83 | 104 | 185 |
| `top-spin` | 10.2 (9.61-11.9) | 4.33 (4.29-5.54) | 2.4 | 0.83 | 896 | 304 |
| `deep-pipeline` | 1.98 (1.31-2.21) | 2.02 (1.90-2.80) | 1.0 | 0.83 | 75 | 139 |
| `producer` | 15.2 (14.0-16.0) | 25.2 (24.2-34.9) | 0.61 | 0.83, missed | 288 | 359 |

| Case, 32 threads | `b8ecdee`, s | `7c19cbe`, s | Speedup | Peak MiB, before | After |
|---|---|---|---|---|---|
| `typical` | 13.5 (12.5-15.9) | 0.69 (0.59-0.72) | 20 | 16,470 | 543 |
| `producer` | 1.30 (1.24-1.49) | 1.50 (1.49-1.53) | 0.87 | 1,398 | 662 |

The ranges of `chain-replication`, `hot-counters` and `deep-pipeline` overlap, so they show no clear change.
[Flat storage](flat-storage.md) measured `deep-pipeline` 1.3 times slower, and explains the loss on `producer`.

Two targets on 32 threads were missed. `typical` peaked at 345 to 565 MiB against 512, and the counterexample of
`SCAN_OUTBOX=false` took 1.4 to 3.5 s against 2.

## The first engine against `faab534`

Commit `faab534` is the first on which the main job runs from start to finish: `check --local-cluster`
compiles the outbox model on worker processes, explores it and saves the verdict in the replicated log.
Speed work is measured against it. It has no single-machine `check` yet; that came with `586fffb`, which
has the same engine.

It already has the split into core and leaf, so it is not a naive checker. What it lacks is a planner that
estimates leaf sizes, specialized inner loops, prefetching of cores, and huge pages. On `large` it chooses
a leaf that overflows the dictionary, and restarts with a narrower one.

Seconds for safety, old and new alternately, three runs each:

| Run | Baseline | `52e3480` |
|---|---|---|
| `small`, 1 thread | 0.63, 0.68, 0.94 | 0.62, 0.65, 0.72 |
| `medium`, 1 thread | 2.58, 3.01, 3.30 | 2.30, 2.35, 2.88 |
| `medium`, 32 threads | 0.70, 0.75, 1.21 | 0.39, 0.42, 0.46 |
| `large`, 32 threads | Stopped after 25, each time | 2.26, 2.45, 2.53 |
| `large`, 32 one-core machines | 9.7, 9.8, 11.6 | 4.7, 5.1, 5.4 |

On one thread the ranges overlap, so the tuning of the inner loops has no clear gain on the outbox model.

## With the shorter core

Commit 4102622 against b8ecdee, alternately, three runs each on one thread, with at most five cases at a time.

| Case | b8ecdee, s | 4102622, s | Ratio of medians |
|---|---|---|---|
| `flash` | 4.68 (4.59 to 5.14) | 0.62 (0.59 to 0.69) | 7.5 |
| `fifo-small` | 3.92 (3.43 to 4.11) | 0.45 (0.44 to 0.45) | 8.7 |
| `chain-replication` | 4.29 (4.14 to 5.82) | 3.04 (2.33 to 3.08) | 1.4 |
