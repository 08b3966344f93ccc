# Many losses dropped healthy shards, and a replacement rebuilt alone

Each loss cut the lost range among all members, which added about 580 shards on 600 members. `assign_shards` then kept only a third of the
maximum, so the 23rd loss discarded the shards of healthy members. With an empty replacement in the epoch, the opposite happened: it had the only
deficit, got the whole range, and the others waited for it.

| Option | Judgement |
|---|---|
| Merge small shards | Only neighbors of one owner can merge, and a merge inserts every state again. |
| Stop cutting when the map is full | The map then holds a few large and many tiny shards, and at most 16 members rebuild. |
| **Never cut below a fixed size** | Chosen. It is a quarter of a new shard, or 1/32,768 of the space. A loss is shared by all members, or at least 32. |

Nothing is truncated any more. Where the shards are too few for all members, those that own the least get them.

Sharing makes the survivors grow, which once filled a disk and restarted the run at level 0. So if a survivor is spilling visited sets or has
used half of its disk limit, the ranges still go by deficit. An empty member then also takes the shards that such a survivor has not finished rebuilding.

Sharing leaves the replacement nearly empty until the next move of shards.

## Turnover is not fixed

With one of eight workers wiped every 30 s, the replicated log of 305 million states (80 s without faults) stopped advancing at 63%.
With 97 million states and a loss every 11 s, neither version finished in 3.5 times its fault-free time:

| Version | Fault-free seconds | States when stopped |
|---|---|---|
| `9e36f784` | 23, 21 | 95%, 95% |
| Now | 31, 27 | 55%, 80% |

Other jobs shared the cores, and a slower run meets more losses, so this shows no gain from sharing and does not exclude a cost. The survivors' sender logs
do not cover inherited ranges, so after a few losses everything is expanded again under either policy.

So both policies were compared in one process, whose eight members run in turn. The replicated log with its default constants had a member replaced five times,
between 1 and 10 million states. The figures are sums over the rounds of the slowest member's CPU seconds, from one run each.

| Policy | Rebuilding | Exploring | Moving shards | Sampling | Total |
|---|---|---|---|---|---|
| By deficit | 3.25 | 1.79 | 0 | 0.37 | 5.41 |
| Shared | 2.31 | 2.25 | 0.86 | 0.39 | 5.81 |

Sharing shortens a rebuild by 29%, and the fifth by 41%. On eight members, filling the replacement afterwards costs slightly more than that saves.
It should pay on more members, where each replays less of its log while a lone replacement takes as long; that was not measured. A cheap move would settle it.

## On an idle machine

`b618e966` ran alternately with a build that went by deficit, on 32 idle cores, with 97 million states and one-thread workers. The three clusters of 8 ran at the same time.
A wiped worker returned after 1 s. Every finished run had the same count and digest.

| Workers | Wiped at | Shared, s | By deficit, s |
|---|---|---|---|
| 8 | 10 s | 32.5, 32.1, 28.0 | 26.5, 31.0, 32.1 |
| 8 | 15 s | 33.1, 33.9, 31.1 | 26.3, 31.2, 32.1 |
| 8 | Every 11 s | Unfinished after 50 s, three times | Likewise |
| 16 | 7 s | 13.6, 15.9, 14.9 | 14.9, 14.5, 14.5 |
| 30 | 4 s | 9.6, 10.3, 10.3 | 9.8, 10.3, 10.3 |

Sharing costs 3 to 6% of the median on 8 workers, 3% on 16 and nothing on 30. The ranges overlap, but it has now lost three comparisons on 8, and the CPU seconds
of all cases together differ clearly: 1,108 to 1,181 against 1,032 to 1,112. So a run of up to 16 members goes by deficit. A gain on more than 30 remains unmeasured.
Neither policy survives a loss every 11 s, so the suspicion that sharing causes that was wrong.
