# What faults and spilling cost on a quiet machine

The figures in [copies](copies.md), [recovery](recovery-without-rollback.md) and [sorted runs](sorted-runs.md) come from a machine at a load of 35 to 250, where equal work varied threefold. These are from a machine with 32 cores that ran nothing else.

**Method.** A release build from just before the last changes to the move planner. Four groups of 8 cores ran side by side, each with 8 workers of one thread, and shared one disk. Each fault followed a run without faults in the same group, and the whole was repeated three times. A time limit cut off some rows, which have two figures. Every finished run had the counts and the digest of the run without faults.

| Model | Fault | Ratio to no fault | Target |
|---|---|---|---|
| Replicated log, 305 million states, 82 to 103 s | A wipe every 10 s | 1.35, 1.51, 1.63 | 1.3 |
| | A drain every 10 s | 1.27 (one run) | 1.15 |
| | One loss at 50% | 1.04, 1.12, 1.15 | About 1.11 |
| | Three of eight wiped at 50% | 1.24, 1.31 | 1.5 |
| | Power loss at 80% | 1.05, 1.18, 1.22 | 1.15 |
| | One worker at a tenth of a core, from 25% | 1.14, 1.22, 1.27 | 1.15 |
| Neon `t3_l4`, 88 million states, 110 to 119 s | A wipe every 10 s | 1.07, 1.20, 1.21 | 1.3 |
| Replicated log, 97 million states, one process of 8 threads | 220 MiB instead of 1.5 GiB | 3.1, 3.3 | 1.43 at a tenth |

Neon ends with a doubt about its `SYMMETRY`, with and without faults.

**What it shows.**
- Turnover no longer stops a run. Before, neither model finished with a wipe every 30 s.
- The run without faults varies by 25% between repetitions, so a ratio within 0.1 of its target decides nothing. Longer runs are needed for those rows.
- The log suffers more than Neon, probably because a state costs less to compute, so loading a shard weighs more.
- A wrong guess: CPU time had put spilling at 54% to 73% of the rate in memory. Wall time says 31%, because [the threads waited](spilling-in-wall-time.md).
