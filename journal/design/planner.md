# The planner

## Problem

On `typical`, orders that look equally sensible need 10M to over 150M units of work, and reversing one costs 2 to over 20 times.
A plan must be found in about 0.15 s. [Sets](set-search.md) defines work and the hand-made orders.

## Static orders

Candidates minimize a weighted distance between fields, by moving and reversing blocks. The table gives the mean change in log2 of
the work, over 90 to 150 random settings on each of six models, or on `typical` alone where marked.

| Ingredient | Effect |
|---|---|
| Scaling every field's weights to the same total | -0.26. Without it, a loosely coupled field is left across a dense region, and doubles it. |
| Scaling them to the field's bits instead | 0 |
| Weight on guards; on their lying above the rule's other fields | -0.30; -0.18, and on `typical` -0.54 |
| Mutual information in random walks | -0.7 on German, +1.2 on the skewed outbox. Walks correlate whatever advances with time. It stays as a random ingredient. |
| Fields of one record or array belong together | +0.75. Wrong guess: good orders interleave records. |
| Squared or cubed loads instead of their sum | +0.18 and +0.26. Wrong guess: sizes grow exponentially, but the weights are too rough for that. |
| Ten times the moves | -0.35 |

## Judging a plan

1. **States found with equal work.** On small models the best three after 100,000 units were nearly the best of 60. On `typical`
   the correlation with the total was 0.44 to 0.55, and it is biased: E and P, the two best orders, trail G by a factor of 20 until they
   are almost finished. Orders with the relays at the bottom meet the easy states first. Local search on this score gave 30M or
   more after a second. Seeding the trial with 1 to 512 sampled states did not help (0.30 to 0.59).
2. **The size of a partial diagram, by sifting.** One pass took 0.1 to 2.9 s. It improved `large` from 12M to 6M or 7M, then made it worse again,
   because fields that have not varied yet are scattered. Diagrams seeded from the sample were worse. The commit "Try sifting and local
   search as ways to find a plan" has the code.
3. **The work to finish a submodel**: a state of a walk, with the rules that the walk fired. Every plan finds the same states. One
   submodel of 55,000 units correlated 0.74 with the total, larger ones 0.70 to 0.81, and all ranked E first or nearly. Chosen.

Each change to the contest, as the geometric mean of the work over 18 to 28 runs. Outliers dominate these means, and differences under
15% are noise.

| Change | Before | After |
|---|---|---|
| Add the static cost to the score, so that mutations cannot ruin fields that no submodel exercises | 43.6M | 31.2M |
| Put a rule's alternatives (instances that write the same fields) last, so that a submodel is deep before it is wide | 30.8M | 22.3M |
| Keep the rule that makes a submodel too large, instead of skipping it: it is often the plan's flaw | 34.3M, 5 of 28 over 50M | 29.6M, 2 of 28 |
| A quarter of the moves for static orders | 36.4M | 45.4M |
| Submodels twice as large, and half as many trials | 36.4M | 33.6M |
| Trials in level order, for searches in level order | 37.9M | 34.7M; removed |

## Sets or flat

The rate of a small submodel is a poor predictor, and extrapolating it was a mistake: the replicated log, which suits only the flat space,
projected 11 million states a second and stayed on sets for good, while chain replication, which gains, projected 17 million. What separates
them is growth. From submodels of 60,000 units to 400,000, in millions of states a second:

| Model | Small | Large |
|---|---|---|
| `typical` | 4 to 49 | 1,800 |
| Chain replication | 0.9 to 7 | 10 to 33 |
| Replicated log | 0.7 to 3.7 | 1.5 to 5.4 |
| `producer` | 0.3 | 0.6 |

So a plan had to measure 8 times the flat rate, on large submodels if the small ones fell short. On an overloaded machine the first 15 ms of the flat search
were so slow that `producer` ran on sets for 150 s, so the flat rate has a floor. Giving up a plan as soon as the search lags was wrong too: an
unfinished round has no states, and `four-updates` went back to the flat space after it had found 36 billion. [The policy](space-policy.md) now decides this.

`producer` has no usable plan: six hand-made orders all took over 20 s, because a sorted insertion has a residual for every content of the network.

## Size of the core

Without a [key](set-keys.md), the core is the shortest prefix with enough distinct values in the sample. On one thread, asking for 3 values instead of 15 took FLASH from 10 to 38M
(six runs, with checks) to 6 to 17M, and left `typical` within its noise.

## Edits

`benches/edits` has twenty edits of the commit models. Two of the ten in `tuning` were used while tuning. The table has the ten in `held-out`: the
work of the first plan after a contest of 0.15 s, in three runs on one thread of a loaded machine, against the best plan of those and of two rounds of 5 s.

| Edit | First plans | Best | Median over best |
|---|---|---|---|
| `conflict-counter` | 41M, 55M, 71M | 26M | 2.2 |
| `delivery-order` | 68M, 99M, over 20 s | 20M | 5.0 |
| `document-cache` | 18M, 23M, 23M | 16M | 1.4 |
| `fifo-duplicate-counter` | 47M, 48M, 50M | 41M | 1.2 |
| `receiver-inbox` | 23M, 41M, 197M | 23M | 1.8 |
| `shuffled-fifo` | 36M, 41M, 92M | 25M | 1.6 |
| `shuffled-skew` | 41M, 85M, 126M | 41M | 2.1 |
| `skew-lease-history` | 24M, 42M, 86M | 23M | 1.9 |
| `split-delete` | 30M, 31M, 109M | 17M | 1.8 |
| `two-phase-shard-crash` | 0.5M, 0.7M, 0.8M | 0.3M | 2.3 |

Because of the bad runs, the first contest on one thread was then doubled, so later figures on these edits are not held out in that respect.

## Not done

- A new plan restarts the search. Converting the visited sets would need the level exchanges that made sifting slow. A restart needs a
  gain of 1.5 on submodels that no contest has seen, and rounds are four times as far apart each time, so at most the time so far is lost.
