# Flat storage: keys, dictionaries and quotiented tables

## Problem

Sets do not help a model whose rules rewrite most of the state. The release (b8ecdee) stored such models as
groups of one state each: 46 bytes and 480 ns per state on the 44-bit puzzle, and 200 bytes and 1,270 ns on
the 963-bit replicated log.

Unless stated otherwise, times are whole processes on an otherwise idle virtual machine with 32 AMD EPYC
cores, without planning (`--tuning whole_state_placement=true`) and with `--deadlock off`.

## Roofline

Two small loops, on a busy machine of the same type, gave 2.5 GHz, about 5 instructions per nanosecond, and
8 to 16 ns for a prefetched random read of 16 MB to 1 GB. A stand-alone search loop with cycle counters gave
the cost of each stage in nanoseconds per state, before any tuning:

| Model | Firings | Checks | Rules | Decode | Encode | Route | Insert | Digest | Total |
|---|---|---|---|---|---|---|---|---|---|
| Puzzle | 3.0 | 9 | 33 | 3 | 4 | 26 | 91 | 33 | 198 |
| Producer | 6.7 | 35 | 174 | 17 | 204 | 61 | 184 | 51 | 726 |
| Replicated log | 4.0 | 47 | 159 | 31 | 301 | 35 | 151 | 203 | 929 |
| Deep counters | 3.6 | 10 | 69 | 14 | 31 | 49 | 405 | 57 | 636 |

The roofline is the checks and rules, plus 2 ns for a hash and 12 ns for a probe per firing: 84, 303, 262 and
130 ns. The product takes 185, 805, 800 and 410 ns, so it is 2.2 to 3.2 times above it. For the producer the
roofline itself is only 1.7 times faster than the release, so no design that fires and probes once per
transition can be 4 times faster there.

The first estimates were three times too low. They assumed 12 instructions per nanosecond, and that only cache
misses count. Every stage above is a loop of 20 to 80 instructions per successor.

## Results

Medians of three runs that alternated with the release, with ranges.

| Model | Threads | Release, s | Now, s | Release, bytes per state | Now |
|---|---|---|---|---|---|
| Puzzle | 1 | 9.53 (9.52-9.87) | 3.71 (3.55-4.07) | 47 | 15.5 |
| | 32 | 0.62 (0.58-0.78) | 0.36 (0.34-0.36) | 61 | 30 |
| Replicated log | 1 | 14.6 (13.8-14.6) | 9.15 (8.86-9.82) | 204 | 21 |
| | 32 | 1.16 (1.08-1.19) | 0.73 (0.67-0.77) | 314 | 47 |
| Producer | 1 | 13.4 (13.3-14.9) | 21.2 (20.7-21.5) | 12 | 14 |
| | 32 | 1.24 (1.21-1.35) | 1.34 (1.30-1.35) | 56 | 26 |
| Deep counters | 1 | 5.82 (5.49-5.98) | 4.08 (3.95-4.11) | 140 | 100 |
| Deep pipeline | 1 | 1.31 (1.31-1.33) | 1.66 (1.63-1.75) | 8 | 13 |

The producer is a loss. With `NETWORK_CAPACITY=4` on 32 threads it took 10.3 to 10.5 s, before the last changes, against
5.3 to 5.9 s. The release memoized its rules per leaf and probed a bitmap per group, which suits this model.
With `NETWORK_CAPACITY=5` one run found 646,620,556 states in 69 s on 32 threads, at 12.6 bytes each. From depth 16
to 22 that model took 1.0 to 1.2 µs of processor time per state, without a step.

Bytes are the peak resident size. Tables and histories alone take 11.8 bytes per state on the puzzle, 9.9 on
the producer and 15 on the replicated log. The rest is the process, the open level, and on 32 threads
probably the allocator's huge pages per thread.

## The table

A key of at most 64 bits is scrambled by a bijection. Its bucket is `hash * bucket_count`, and the bucket stores
only the low bytes that tell its hashes apart. So the bucket count need not be a power of two, growth by 1.5
reads and writes sequentially, and a bucket of 15 keys of the puzzle is one cache line. A key whose bucket is
full goes, rehashed, to a smaller table of the same kind. Tables take 6.3 bytes per key of 44 bits.

| Option | Outcome |
|---|---|
| 32-bit indexes into the history | Not built. About the same memory, but a second cache miss per duplicate, and histories could not spill by themselves |
| Tails of long keys inside the buckets | Insertion was 36% of the deep counters' profile and page faults 12%, because growth copies every tail |
| A list of long keys with an index | Chosen above 192 bits. Peak memory of the deep counters fell from 1,114 to 980 MB |

## Dictionaries

A run of fields is replaced by its id in a dictionary that a member's threads share. Lookups take no lock. A
dynamic program over up to 16 boundaries chooses the runs from a sample of 4,096 states.

| Attempt | Result |
|---|---|
| Runs of whole words | On the producer one dictionary had 3.0 million entries. Boundaries at fields gave three with 4,881, 4,141 and 25,447 |
| Minimizing bytes alone | It interned every state of the deep counters, one entry per state, under the insertion lock. A dictionary may now hold a quarter of the states at most |
| Chao's estimator and the guaranteed-error estimator | Both fall short on skewed values, so the replicated log changed codecs three times and got a dictionary of 918,000 entries. Estimates now grow with the share of values seen once, and are corrected by the real size of the largest dictionary |
| Two parts instead of four on the replicated log | Table and history shrink from 15 to 10.5 bytes, but the dictionaries grow from 0.2 to 5.4 |
| A second level of dictionaries over pairs of ids | Not built. By arithmetic about 10 bytes in all, for two more lookups per successor |

The codec changes between levels, and tables adopt it at their next insertion, so members need not agree on
it. Placement and the ledger use a hash that is linear modulo 2^64 - 1, and so a sum of one stored number per id.

## Other changes, each by itself

| Change | Effect |
|---|---|
| Edge-lean with the tag of the first arrival | Replicated log: 6.34 to 3.98 firings per state, 11.9 to 8.6 s. Producer: 8.70 to 6.71, 23 to over 25 s against 21 s. A tag costs about 0.7 bytes per state |
| Digest terms tabulated per dictionary id and per 12 bits | From 203 ns per state on the replicated log to under 1% of its profile |
| Routing in batches, and loops specialized by length | Puzzle: 4.5 to 3.7 s, measured together; the first figure included deadlock detection |
| Short levels stay on one shard | Deep counters: 21 to 4 s, together with the list of long keys. One slow round had spread levels of 100 states over 8 shards |
| Removing rules that wait for a constant field, and constant words | 16,384 false flags with their rules: 4.4 s and 2.0 GB in the release, 1.2 s and 0.2 GB now, both on a busy machine. On an idle one, 0.66 s is compilation, and the rest takes 0.14 to 0.16 s against 0.07 to 0.10 s with one flag. Flags that a live rule could set gain nothing from this |

## What failed or was left

- One shard on one thread keeps breadth-first locality, and was 13 to 22% faster in single runs on a busy machine.
  It needs up to 30% more memory, because a whole level is unpacked and a whole table is copied at once.
- Interleaving the shards' frontiers, to get that locality on 8 shards, gained nothing.
- Memoizing rules on dictionary ids could save the producer at most the 55% that decoding, rules and encoding
  take. It needs boundaries that follow the rules' footprints; the sampled ones cut through the producers, so
  most rules would touch every part. It was not built, and is the next thing to try.

### Further attempts on the producer

None was kept. The machine was so busy that single runs of one build differed by 25%. So each figure is the
ratio of processor times of an experimental build and an earlier one, run at once on the same core: the median and range of
three pairs, on one thread with `NETWORK_CAPACITY=3`. The experimental build had switches for the changes. It also had dictionary
lookups through a list of rows and one codegen unit for `fleetcheck-flat`, whose effects were not separated.

| Change | Ratio | Note |
|---|---|---|
| All switches off, 64 shards | 1.08 (1.08-1.16) | Compare the other rows with this one |
| A part that equals its source's reuses the id | 1.09 (1.06-1.13) | No gain: the comparison costs what the lookups save |
| Successors that equal their source or an earlier one of the batch are dropped | 1.13 (1.10-1.15) | Only about 18% are, since siblings go to different shards |
| 8 shards | 1.03 (1.03-1.04) | |
| 1 shard | 0.90 (0.87-0.91) | |
| 1 shard, and duplicates dropped | 0.82 (0.79-0.83) | 23 to 37% of the successors are dropped in sampled batches |

The last row would remove about half of the loss on one thread, and none of it on many. It needs a rule that
splits the only shard before memory runs short, because spilling works on whole shards.

With `NETWORK_CAPACITY=2`, limits from 16 to 2,000 nodes for branch-free code made no measurable difference.

Builds with `lto = "off"` mislead here: they do not inline the iterators of the inner loops, which then take
about 15% of the profile. The table uses thin LTO, as releases do.

### Tighter loops

A stand-alone search loop with a timer per stage compared two builds at once on one core of a busy machine. Differences
under 10% are noise.

| Change | Effect on its stage |
|---|---|
| Dictionary lookups with masks and keys in registers, and a cheaper slot hash | Encoding: 26% less on the producer, 17% on the log. The compiler had reloaded them after every store. Kept |
| The same in one pass, with a branch instead of prefetches | 28% and 75% more. The lookups miss the cache even in dictionaries of 4,000 entries |
| One branch-free pass that probes and inserts | Insertion: about 20% less on the pipeline, nothing on the producer, which stalls on its prefetches. Kept |
| One bit per possible key, once that is at most 8 bytes per stored key | Insertion on the pipeline: 208 to 74 ns. Kept. It needs dense keys in one shard |
| Rows packed in byte-aligned lanes instead of by column | About 15% less, for up to 7 bits per lane. Kept |
| A cache of 8,192 or 65,536 recent successors | It drops 12 to 14% of them, and costs more than it saves |
| Levels sorted by a dictionary id | At most 7% in all, before the cost of sorting |
| Shards chosen by the first word instead of the whole state | 13% less in all |
| Buffers of 8,192 instead of 1,024 words per shard | 3% less in all |
| Tables that double instead of growing by half | No measurable gain. Widening had also given all tables one load, so they doubled together: 560 MB instead of 360. Growth stays at 1.5, and widening draws a phase |
| `x86-64-v3` | Nothing |

Whole processes on a quiet machine with 32 cores, default options with `--skip-liveness --deadlock off`, medians and ranges of three
alternating runs. The later build also has all other changes of that time, among them random walks beside the search and
placement by a key.

| Seconds | Threads | 164760f | With these changes |
|---|---|---|---|
| Producer | 1 | 24.2 (23.3-28.1) | 19.9 (19.9-20.4) |
| | 8 | 3.06 (2.93-3.65) | 3.47 (3.17-3.77) |
| | 32 | 1.44 (1.44-1.76) | 1.86 (1.82-2.34) |
| Producer, `NETWORK_CAPACITY=4` | 32 | 11.8 (9.9-12.5) | 12.4 (10.7-16.8) |
| Replicated log | 1 | 9.89 (8.70-12.5) | 8.18 (3.87-8.72) |
| | 32 | 1.10 (1.09-4.10) | 1.64 (1.26-1.80) |
| Deep pipeline | 1 | 1.97 (1.87-1.97) | 1.50 (1.43-1.87) |
| | 32 | 2.14 (1.76-2.32) | 2.19 (2.11-2.63) |

The producer remains 1.25 to 1.5 times slower than in b8ecdee, and the gains do not show on many threads.
