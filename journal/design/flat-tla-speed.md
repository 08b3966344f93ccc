# The one-thread speed of the flat TLA+ search

## The problem

With [transition tables](transition-tables.md), Neon reconfig took 7 s, Kafka 8 s and CCF 29 s. Neon made 214 million lookups
for 1.3 million states: 25 per state for rules, 2 per successor for the constraint, and 11 per excluded successor for invariants.

A loop of one multiplication and one cached load takes 0.7 ns on this machine, and a prefetched miss 2 to 4 ns. A lookup took 9 ns,
in 35 to 55 instructions. With 3 ns per lookup, 5 per firing, 40 per canonical form and 100 per inserted successor, the roofline
of Neon reconfig is about 1.4 µs per state, or 1.8 s.

Times are processor seconds on one thread, from a build without link-time optimization. The machine was shared, and equal runs
differed by up to 1.5 times. So a gain is given as the samples of the changed functions where the whole run could not show it.

## What was tried

Each change is on top of those before it.

| Change | Gain by itself |
|---|---|
| Rules fire in runs. A run skips the conjuncts whose mask it has not changed. Self-loops and repeated successors are only counted. Items are copied in blocks. | Neon reconfig 6.8 to 5.7, Neon `t3_l2` 18.2 to 10.3, Notebook with symmetry 25.5 to 16.0, Kafka none |
| Permutations by tables on runs of slots; escaped slots found by word arithmetic, with prefetches | Permuting Neon reconfig 0.66 to 0.25; none on `t3_l2`; a loss with 144 permutations until the runs stopped splitting early. Decoding CCF 1.6 to 0.4 |
| A sole thread keeps one shard | Kafka 7.9 to 5.9, `t3_l2` 12.1 to 9.0, CCF 20.7 to 12.8, Notebook with symmetry 18.8 to 13.8; Neon reconfig and Notebook, medium, lost 15%, which is within the noise |
| Successors in the order of their origins, so that an open level needs no index | About 0.8 on Kafka, and 0.3 on Neon reconfig |
| A table lists the elements of a fork at its root | Kafka's inner lookups 51 to 9 million, and their time 1.26 to 0.46 |
| Keys by columns, with AVX-512 chosen at run time; two buckets per guess | Kafka's lookups 0.58 to 0.27; Neon's about halved, relative to unchanged functions |
| Fields within a byte share its table of checksum exponents | Kafka 0.49 to 0.18 |
| Together: edges lead straight to outcomes, values are prefetched, filters are nested conditions, and no successor is sent after a violation | CCF 22.3 to 15.2; `NotLinearizable` 53.5 to 39.0, and its trees' misses on `RwTxResponse` fell from over 320,000 to 57,000 |
| Fairness actions generate their steps; an edge of an action shows that it is enabled | Notebook's liveness on 998,041 states 24.9 to 8.1; its safety takes 1.8 |
| Patches and comparisons of whole rows as vectors | Kafka 0.44 to 0.21 |
| Tables defer elements and later reads only once they grow | `t3_l3` to level 25: tables 29 to 14 MB, none direct, in the same time |
| Batched lookups of keys of two to four words | Notebook, medium, whose constraint reads 113 bits: at least 0.3 of 0.8 |
| One index with linear probing for values, codes and encodings; empty inner lookups dropped early | Means of three runs: Hermes, flat, 3.1 to 2.0; CCF 12.6 to 10.5; Kafka 3.8 to 3.4 |
| A cache of comparability checks | Sailfish 10.3 to 8.3 in single runs; none on SlidingPuzzles |

**Locality was the largest surprise.** One thread had 64 shards. Each keeps the order in which its states arrive, but a level is
expanded shard by shard, so siblings are far apart after a few levels. In true breadth-first order, neighbors share table entries,
values and visited buckets. Several threads still lose this: on 6 threads Kafka takes twice the processor time, and CCF 3.7 times,
partly because each thread repeats the evaluations. An ownership key within one member might restore it, and was not tried.

**Omitted successors must be a function of the state.** Under a view, a successor's index is part of its origin, and a recovery must
repeat it. So only a repeat of the previous successor is omitted, which trees and tables see alike, and not every equal effect.

## What failed

**A slot per position of a sequence** took CCF from 23 to 64 s. `Len` and `DOMAIN` then read every position, so the keys were as
wide as before, and the trees lost their projections and summaries. A separate slot for the length was not tried.

**Longer batches**, up to 1,024 states, gained nothing in five runs each (Kafka 6.3, 5.5 and 6.5; Neon 4.1, 4.7 and 4.5). The guess
that each table costs one memory latency per batch was wrong: the loops were bound by their instructions.

**Moving a found entry to its first bucket** still left 1.3 s of second lookups on Notebook with symmetry. Pairs of buckets replaced it.

## Result

Whole process with default options and link-time optimization, in wall seconds: the median and the range of three alternating runs.
Where tlx has no range, it ran once.

| | Now | 164760f | tlx |
|---|---|---|---|
| Neon reconfig | 3.5 (3.4 to 3.9) | 26.0 (23.0 to 29.9) | 49.2 |
| Kafka | 4.6 (3.8 to 5.0) | 19.9 (15.8 to 24.8) | 82.2 |
| CCF | 17.6 (15.4 to 21.7) | 29.8 (25.9 to 36.5) | 11.3 (11.1 to 11.5) |
| Notebook, medium | 3.9 (3.8 to 5.1) | 12.8 (8.7 to 16.0) | |
| Notebook, refinement | 6.3 (5.8 to 6.5) | 25.0 (22.3 to 26.3) | |

The single shard did not change the time of two flat Murphi searches, and raised their peak memory by 10 and 20%.

## A second pass

Equal runs on different cores differed by up to 1.3 times. So from here on two builds ran at once on one core, which gave them the same
disturbances. The figures are their processor seconds.

| Change | Gain |
|---|---|
| Encodings are written and read by words; the indexes of a new code, and the result of an edit, are prefetched | CCF 13.6 to 12.2, as means of two runs on different cores |
| Together: a chain of applications is one step, and the order and comparability of two values are cached | SlidingPuzzles 2.0 to 1.6, Sailfish 5.4 to 5.2, CCF 10.8 to 10.5 |
| A canonical form skips the flags that no row of the batch has, and keys of up to ten words are looked up in batches | Notebook with symmetry, whose messages had become about 400 flags, 18.9 to 11.1; none on Neon |
| AVX-512, against the portable loops | Neon reconfig 2.6 to 2.3, `t3_l2` 10.0 to 8.5, Kafka 6.9 to 6.6. It stays, and the differential tests run both. |

These gained too little, and were removed:

- A search for a record's field without a branch, in one vector, was up to 10% slower. The position is probably predictable.
- Placing a large node's edges by the answer itself, so that values of similar age share cache lines, changed nothing on CCF.
- Skipping the comparability check of an absent element that has the structure of the set's last element gained 8% on Sailfish alone.
- Nested conditions only for filters over `1..n` gained 4% on Sailfish.

**A layout is a matter of chance.** A small change of the sampler made Kafka's overflow area 2 bytes too short after 84% of the search,
which then ran twice. It also gave `t3_l2` 14 words instead of 9, which costs 10%. With six seeds of the sampler, Kafka overflowed four times,
by up to 63 bytes, and Neon reconfig and `t3_l2` once each. One spare word covers three of these six. Generous areas need an engine
for which unused words cost nothing.

With link-time optimization, in wall seconds on one thread:

| | Now | Others |
|---|---|---|
| CCF | 8.3 to 10.4 (six runs) | 164760f 20.4 to 23.5 (three); tlx 6.6 to 9.1 (six) |
| `NotLinearizable` | 21.2 to 25.7 (three) | TLC with one worker: 29.9 on one core, 24.6 on two |
| Neon `t3_l3` | 43.7 and 46.5 | 164760f 297, once and not side by side |
| CoffeeCan, 1,000 beans | 6.7 to 9.1 (three) | |

## What remains

CCF's profile is flat: trees 25%, evaluation 21%, edits 11%, the visited set 10%, the audit 5%, a pilot that fails 6%, and random walks 5%.
Projections of the items of an item would shrink its trees, and were not tried. `NotLinearizable` expands the
whole level of its violation, because `transitions` counts that level, while TLC stops at the first violating state.

Sailfish takes 1.4 to 1.6 times as long as with 164760f.

Neon's `t3_l3` takes 45 bytes per state. By estimate, its history with origins takes about 14 of them, and the unpacked open level about 16.
With `--memory-limit 450MiB` it takes 21 bytes per state, and 67 s without link-time optimization.
