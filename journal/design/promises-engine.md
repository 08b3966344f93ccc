# Caveats, contradictions and leads of the scheduler and the engine

An independent, model-run review of the documents numbered these items.

| Item | Outcome |
|---|---|
| Caveat 7: survivors need more memory | Fixed before: a run waits for missing workers without a limit, and coordinators replace lost workers. The ninth unreadable spill still ends a run. |
| Caveat 9: endless faults, a panic, a worker cut off from the leader | Unchanged. A panic is a broken invariant, and must end the run. An eviction only delays it. |
| Caveat 16: one worker at first, sets cannot spill | Unchanged: limits of resources, which give no wrong verdict. See also [-fairness-quadratic](../bugs/engine/spilled-fairness-quadratic.md). |
| Caveat 17: times vary, an upgrade restarts runs | Unchanged. Another build must not trust the counts of an earlier one. |
| Contradiction 8: which runs end without a verdict | Both pages are right. The audit's row describes a check. The further ends need too little memory or disk, unreadable spill files or a defect, and the audit's workloads meet none of those unless they have `--memory-limit`. |
| Contradiction 9: a small check never waits | The page now names the exception, without which a run that needs all memory would never finish. |

| Lead | Outcome |
|---|---|
| Out of memory on workers of 72 MiB, or during a rebalancing | Not reproduced in 10 runs of up to 16.7 million states on three such workers, five of them at once while a worker returned. Neither 495 workers nor the suite at 128 MiB were tried. |
| A run that fits ends as out of memory | Two causes are fixed: [-exhaust-memory](../bugs/engine/threads-exhaust-memory.md) and [a TLA+ variable with many values](../bugs/tla/many-values-exhaust-memory.md). |
| A simulation without a walk for 30 s | Not reproduced in 6 runs on that cluster. |
| Runs on sets unfinished at 30 s on 495 workers | Not tried. |
| No stop check in the final scan | The flat scan checks after each batch of keys. The growth of a table of 1 GB was not tried. |
| No resizing during liveness | By reading, a handover has no effect after the exploration, so the run keeps its workers until it ends. Unchanged. |
| A model that aborts workers also aborts coordinators | By reading it would, 60 s after the last worker. No such model is known. Unchanged. |
| Repeated runs beside a long one finish slowly | Not tried. |
| After node kills, a cancelled run reports less depth than it had shown | Not tried. By reading, the live status includes levels that the log gets up to 2 s later, and a failure of the leader or of member 0 can lose them. |
| A count overflow with `--full-width` reports depth 1 or 2 | Not reproduced in 3 runs with `--search levels` on two workers: each had depth 38. |

## Later trials on real processes (5bf0fe6)

| Lead | Outcome |
|---|---|
| A stop during the final scan | The worker was idle within 0.6 s, at 60 and 134 million states |
| A stop at 1 and 1.5 GiB | Under 0.4 s |
| A suite at 128 MiB beside five stopped runs | All 53 runs passed |
| 100 workers of 200 MiB | Three runs on sets took 6 to 9 s. Two runs were verified while 30 workers rejoined |
| A model that aborts its node, imitated by kills | With 3 coordinators and 1 worker, the quorum was lost after 61 s. No such model is known |
| Depth after kills; resizing during liveness | Both reproduced; each has its own file |
