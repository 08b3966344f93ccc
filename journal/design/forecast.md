# Forecasting the rest of a search

## The problem

Progress showed "queued", which counted successors with their duplicates: 102 million where the largest level had
11 million states. It said nothing about the time that remained. The figure is gone from the terminal and the page.

## The estimate

Level sizes follow a bell curve on most models. The estimate fits a parabola to the logarithm of three windows of
recent levels and sums its continuation. The client multiplies that by the seconds per entry that it has observed,
and shows half to twice the product. There is no estimate while the fitted peak is far ahead.

The variants were compared on the level sizes of 13 models from `models` and `benches/models`, by the ratio of the actual to the
estimated remaining states.

| Levels in the fit | Peak at most this far ahead | Estimates in the first 20% of the states | Ratio at half of the states |
|---|---|---|---|
| Last 15% | 15% of the depth | 4, off by 2.4 to 7.4 times | 0.45 to 1.79 |
| **Last 25%** | **15%** | The same 4, all on models of under 70,000 states | 0.45 to 1.79 |
| Last 40% | 25% | 10, off by up to 13 times | 0.26 to 1.83 |

A shorter fit follows the bumps of later levels. A longer one with a farther peak answers earlier, and wrongly.
A model with levels of constant size, such as the deep pipeline, never gets an estimate; nothing in its levels shows the end.

## Error at half time

The level sizes of these models were seen while the variants were compared, so this is no held-out test. They ran on a heavily shared machine, in the flat space
(forced for all but the larger producer), with `--skip-liveness --deadlock off`, once each.

| Model | Threads | Exploration | Left at half time | Range shown |
|---|---|---|---|---|
| FIFO outbox, 5.8 million states | 1 | 7 s | 4 s | 2 s to 11 s |
| Producer, 26 million | 1 | 50 s | 25 s | 10 s to 42 s |
| Sharded two-phase outbox, 33 million | 1 | 210 s | 105 s | "still growing" |
| Producer, 149 million | 4 | 262 s | 131 s | 48 s to 3 min |
| Skewed outbox, 150 million | 4 | 269 s | 134 s | 80 s to 5 min |

All four ranges held. At three quarters of the time four of five did: the larger producer had just had one level
at a third of its usual rate, and showed 115 s to 8 min for 66 s.

## What failed: closure order

The same fit was first applied to the entries per round on sets. It showed "0 s to 11 s" for the outbox with three updates,
which was still running 50 s later. Such a search had 3 to 29 rounds, of at most about a hundred cores each, and
the time per core varied by two orders of magnitude within one search. New states per round are no better: the default outbox
found 594, 295 and then 2,659 million in its last three. Closure order therefore gets no estimate.

## Rates

After a resume the count first jumps to the saved states. The terminal had divided no increase by the time spent
rebuilding, and the page the whole count by a few seconds. Both now share one history, which starts again after a
replay and shows no rate until the count has risen twice.
