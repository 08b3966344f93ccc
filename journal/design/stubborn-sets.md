# Stubborn sets: proviso, visibility and the default

Figures come from a 32-core AMD EPYC machine with a load average of 50 to 150, in release builds.

## The proviso

Without a proviso, a cycle postpones other rules forever. The state count must also be the same on any
number of nodes and after faults.

| Proviso | Verdict |
|---|---|
| Some successor is new, or is not on the stack | Depends on the order of exploration |
| Some successor lies outside the finished levels | Independent of order, but needs a reply from the successor's owner: a second round per level, and more state to rebuild after a fault. Not built |
| Goal-directed sets, with no proviso | Do not preserve deadlocks or liveness. Not built |
| Some successor is greater in a fixed total order | Chosen: a function of the state, with no communication |

The order decides how often a state is fully expanded. Fields that many rules both test and write come
first, because those are program counters, and their values are mostly declared in the order in which
they occur. No other order was measured. The price is that a representative can be smaller than the
successor that it stands for, so the proviso does not combine with symmetry.

## Visibility

Properties are observers in the dependency graph instead of a global set of visible rules. A mutual
exclusion invariant then ties a step to another process only once this process is critical.

The first version (`ba73aa0`) had dependencies by field. On `benches/models/worker_pool.m` it removed no
state at all, and took 53 CPU seconds against 3.4 for edge-lean: the invariant sums over every phase,
so every step was visible. The guess that read and write sets suffice for loosely coupled processes was
wrong as soon as one property counts them.

Dependencies are now by value. The optimizer substitutes each value of a field into each reader, and
values with the same residual code are equivalent for that reader.

| States | Unreduced | By field | By value |
|---|---|---|---|
| Worker pool | 23,141,376 | 23,141,376 | 1,924,396 |

The same commit abandons a closure that reaches an earlier seed. Its gain was not measured separately.

## Time to verdict

One thread, three runs each, CPU seconds, no symmetry. "Private steps" is the model of the test
`reduces_loosely_coupled_processes_tenfold` with 7 processes and its first invariant.

| Model | Edge-lean states | Stubborn states | Edge-lean | Stubborn |
|---|---|---|---|---|
| Private steps | 8,503,056 | 112 | 0.77, 0.79, 0.81 | 0.02, 0.03, 0.03 |
| Worker pool | 23,141,376 | 1,924,396 | 2.9, 3.4, 3.6 | 2.3, 2.6, 3.1 |
| Outbox, `UPDATE_COUNT=1`, safety only | 4,661,656 | 2,753,902 | 0.89, 0.91, 0.92 | 12.6, 12.9, 14.2 |
| The same with liveness | 4,661,656 | 2,753,902 | 1.3, 1.4, 1.5 | 49, 50, 53 |

On the outbox model stubborn sets remove 41% of the states and take 14 times as long, or 35 times with
liveness, whose sweeps compute each set again. A state costs 1.3 to 5 microseconds, against 0.15 to
0.2, because the engine cannot memoize by leaf and every enabled rule is fired to choose the set. Even
12 times fewer states only about break even on the worker pool, where symmetry alone leaves 67,249
states. So edge-lean with symmetry stays the default.

## Tests

Fixed traps and seeded random models compare every finding of the reduced search, including the
exact set of deadlock states, with the full search; 8,000 seeds passed once, and 300 run in CI. The
`fault-injection` feature removes the proviso, and a test shows that a violation is then missed.
