# Edge-lean reduction as the default

## Problem

The outbox model has 7.4 to 8 enabled rules per state, and nearly all of them lead to known states. A
reduction that removes states changes the count, so it cannot be checked against another tool, and it is
unsound under a depth bound.

## A prototype's figures

A throwaway checker, on the outbox model with `DOCUMENT_COUNT=2` and 600 shards; 214,918,345 states in each row:

| Shard key | Edge-lean | Fired per state | Cross-shard per state |
|---|---|---|---|
| Whole state | No | 7.94 | 7.53 |
| Whole state | Yes | 2.10 | 1.94 |
| Projection | No | 7.94 | 3.43 |
| Projection | Yes | 2.15 | 0.16 |
| Narrower projection | Yes | 2.10 | 0.06 |

Each alone cuts traffic 2 to 4 times, and together they cut it 47 to 125 times.

## The product's figures

Rules are ordered by locality: those that touch only the core first, local rules last, and source order within
a class. Independence comes from the read and write sets of rule instances, exact per array element.

| Model | Without | With |
|---|---|---|
| Outbox, `medium` | 7.43 | 2.07 |
| German, 5 nodes | 6.68 | 2.12 |
| FLASH | 5.13 | 3.08 |
| Loosely coupled workers | 6.13 | 1.84 |
| Chain replication | 4.28 | 1.45 |
| Permutation puzzle | 3.00 | 3.00 |

The order matters less than expected. Across all leaves that were tried, `medium` stayed between 2.07 and 2.09,
and German between 1.93 and 2.73. Searching for a better order was therefore dropped, and so was finer
independence: a memoized local firing costs a few nanoseconds, so fewer of them would gain little.

On 24 one-core machines, `typical` with `--por none` took 148 to 154 s. With edge-lean it took 25 s on 32.

## Details that matter

- Duplicates keep the greatest tag. Delayed duplicate detection makes that one `max` per entry.
- A rule that writes an input of a global assumption also reads all its inputs, so the commuted path is never
  pruned.
- Deadlock detection fires skipped rules until one moves.
- The matrix of skipped rules is quadratic. It took 22 s for 65,025 instances, so now only the greatest rules get
  a tag. An untagged state skips nothing, which is always safe.
- When the dictionary overflows and the leaf narrows, the order stays. Otherwise transition counts would depend
  on the number of members.
