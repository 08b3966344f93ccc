# Throughput on a fleet

## The question

On one machine, workers share a loopback, a disk and a processor model. That leaves two things that only more machines can show:

1. Whether the cost of a state on one core holds with 128 members, whose successors cross a real network. That decides whether 600 cores can check 1e11 states in 30 minutes.
2. Which phases have long tails now that the walks are shared and the audit is folded into the search.

The smallest cluster that answers them is the one of the earlier measurement: 128 one-core workers with 4 GiB each, and 3 coordinators.
Turnover on the fleet is to be measured only once every local fault meets its target, and [one does not](balance-under-turnover.md#measurements).

## What the fleet showed

Neon `t4_l4`, with token workers and `--allow all`. Traffic is tunnelled on the machines' own cores. Each row is one run on the same machines, stopped early.

| Build | Millions of states after 90 s | After 170 s | After 520 s |
|---|--:|--:|--:|
| `16826647` | 299 | 443 | 819 |
| Plans pause after a move; a trial build | 321 | | |
| The same as landed, `585d733e` | 317 | 550 to 660 | 1,716 |
| A trial with the pause, and pieces of 3 s | 325 | 760 | |
| The same, and equal shares whatever the speeds | 434 | 860 | |
| The release `9e36f784`, with members for workers | 434 | Over 1,105 | |

The first build and the trials had the defect of [a skipped size](../bugs/tla/skipped-size-of-escaped-remainder.md), but their level totals equal the release's wherever both were printed.

**The first run fell from 4 million states a second to 0.5.** Its members computed for 23% of the time, sent for 22% and waited for 46%. Of 1,024 shards, 10 to 100 moved at nearly every commit, in 703 rounds.
A plan was due at once if any member had twice its share or lacked 70% of it. A share follows the member's speed in the last piece, and one stall gave estimates as low as 0.02. Among 128 machines some member always stalls.
Each plan then evened out all members, and a move copies a shard's whole history, so the cost grew with the run. 128 processes on one machine had not shown this; that run lasted 53 s.

## Decision

- **With over 16 members, the next plan waits** 0.1 ms of thread time for each entry that the last one moves. I estimated a move at 3 µs an entry from the first run, so moves should take about 3%. A new epoch ends the pause, so a join is not delayed.
  By itself this doubled the states after 520 s, with 94 rounds of moves. Smaller clusters keep the old rule, under which the costs of faults were measured. No size between 8 and 128 was measured.
- **Pieces last 400 barriers, up to 3 s.** That is 2.85 s with 128 members, and still 1 s with 8. It gained 15% or more after 170 s, in one trial. A loss repeats up to a piece, and that was not measured.
- **Equal shares were not taken,** although that run was the fastest. Its change of the ownership key came at 120 million states instead of 238 million, where it takes 25 s, and that explains its lead. They would also let a slow machine set the pace.

## What remains

| Phase of `585d733e`, in 518 s | Rounds | Half | 90% | Last | With barrier | Computing | Sending | Disk | Host | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|
| Levels | 312 | 206 | 299 | 411 | 415 | 38% | 17% | 7% | 5% | 33% |
| Commits | 304 | 0.4 | 1.1 | 24 | 44 | 36% | 14% | 0% | 1% | 48% |
| Rebalancing | 28 | 7.5 | 13 | 28 | 28 | 42% | 20% | 0% | 7% | 31% |
| Ranking | 34 | 5.1 | 7.1 | 18 | 19 | 14% | 34% | 17% | 10% | 25% |
| Moves | 94 | 0.4 | 0.6 | 3.2 | 4.6 | 18% | 19% | 0% | 1% | 62% |

The median member finishes its rounds in 221 of the 518 s, and so the barrier of each piece costs more than the work. The release has one barrier for a level. Two things should help: pieces that a member may run ahead of, and speeds from several pieces.
At 26,000 to 35,000 states a second and core, 600 cores would need 80 to 110 minutes for 1e11 states, by extrapolation, if that rate held.
