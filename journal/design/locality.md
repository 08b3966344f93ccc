# Locality: choosing the leaf

## Problem

A prototype picked its projection for one model. The product must derive it, identically on every member,
within a few tens of milliseconds. A larger leaf makes more rules local and groups larger, but each thread
memoizes about 100 bytes per leaf.

Nanoseconds per state by the number of leaves, on a heavily loaded machine, one run each:

| German | | FLASH | |
|---|---|---|---|
| 1 | 970 | 1 | 1,254 |
| 262 | 286 | 185 | 709 |
| 4,375 | 184 | 7,092 | 321 |
| 12,313 | 137 | 16,024 | 278 |
| 72,091 | 248 | 43,314 | 302 |

So the best leaf has about 10,000 values, and the planner's problem is to predict that number.

## Attempts

| Attempt | Result |
|---|---|
| Sample the first BFS levels, as first designed | Not built: the outbox model's relay rules, over half of all firings, are not enabled before level 8. |
| Seeded random walks; grow greedily while the sample repeats each leaf three times | Right on `medium`. On `large` it added a worker's whole wave: 1,794 leaves in the sample, over a million in the search. |
| Also require a minimum gain per added bit | Fixed that case, but then added the workers' phases: 126,111 leaves on `typical`. Walks rarely reach states with two lease holders, where most leaves are. |
| Estimate the leaves by a search that expands one state per leaf; reject above 12,000 | A good estimator: 4,861 for a true 5,205, and 8,574 for 12,313. But `typical` sat at 11,896, and other constants fell over the limit. |
| The same estimate in a cost: the squared share of remote firings, times a penalty for size | Left one update's outbox row out of the leaf on `stretch`. |
| **The cubed share, and a penalty that grows with the squared width** | **The prototype's best projection, on `large`, `typical` and `stretch`** |

The exponents were fitted to the outbox model and the benchmark's other models, so they may suit unseen models less.
A wrong choice costs time, never a result.

Walks were first limited to 128 steps. A model with a long start-up phase was then planned from that phase
alone, and took 365 ns and 39 bytes a state. With 512 steps it takes 69 ns and 7 bytes.

## Traffic

Bytes of batches per state, on 8 workers:

| Model | Default | Uncompressed | Whole-state placement |
|---|---|---|---|
| Outbox, `medium` | 0.21 | 0.51 | 24.2 |
| German, 5 nodes | 3.06 | 6.07 | 27.8 |
| Permutation puzzle | 31.6 | 38.7 | 25.3 |

With `--por none`, `medium` sends 3.53. With that, whole-state placement and no compression, it sends 177. The puzzle
has no locality, and there the leaf only adds bytes.

On 600 one-core machines, the outbox model with `DOCUMENT_COUNT=2` sent 122 MB in 5.1 s. With whole-state placement it
sent 9,979 MB in 12.7 s. One run each. [balancing](balancing.md) covers the sender-side duplicate filter.
