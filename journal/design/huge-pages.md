# Huge pages and the latency of memory in a long search

## The problem

Neon `t4_l4` takes 8 µs a state on 32 threads, and `t3_l3` 2.4 on one. The suspects were each thread's own tables, and barriers. A profile of 270 s on an idle machine with 32 virtual
cores (905 million states, 64 GiB) showed neither: trees and the evaluator had under 2% of the samples, and about 28 cores were busy on average.

| Part | Share of the samples after 140 s |
|---|--:|
| Tables, firings, canonical forms and the digest | 38% |
| Escapes and dictionaries | 12% |
| The visited set and the open level | 14% |
| Sorting, packing and compressing levels | 14% |
| Copies and new pages | 8% |

By instruction, many samples were on *prefetches*, which wait only for a free slot or for the translation of their address. Only 41% of the process's memory was in huge pages.
A prefetched random update took 23 ns in 1 GiB of small pages and 64 ns in 4 GiB, against 9 and 23 ns in huge ones.

The allocator purged its free blocks every 10 s, and the monitor whenever they exceeded a quarter of the charged memory. A purge of 64 KiB splits a huge page for good, and the next visited set lands in such holes.

## Options

Processor seconds of `t4_l4` on 6 threads, each beside an unchanged run on the same loaded cores.

| Option | Share in huge pages | Outcome |
|---|--:|---|
| mimalloc's least purge size of 2 MiB | 60% | 131 s against 129, at 24 million states. It purges a partly reused range slice by slice. |
| No purge at all | 99% | 261 s against 294, and 11% more memory, at 56 million states |
| `MADV_COLLAPSE`, or a new mapping for each large block | | Not built. Each takes the lock of the address space, and neither covers small blocks. |
| **No timed purge while huge pages are allowed. Beyond 1 GiB the monitor tolerates as much free memory as is charged.** | | Chosen. Near the limit everything is released, as before. |

That left only 54% to 70% of a run on 32 cores in huge pages. Backtraces of the remaining purges showed new threads: each took the releases from before its start for a request, and purged the whole process.
A thread's first check now releases memory only near the limit.

## The other changes

One core ran two builds at once, each with 4 threads, to 15.6 million states. Runs on different cores differed by up to 1.4 times, which had hidden every effect. All changes together took 69 s against 78.

| Change | Gain by itself |
|---|---|
| The index of the open level is asked before the visited set, and is sized by the previous level | Insertion 6.8 s to 6.2 |
| Non-temporal prefetches in the open level | Its lookups 2.9 s to 2.2 |
| A widened visited set prefetches its buckets | 1.5 s to 0.7 |
| Copies of rows of up to 12 words have a constant length | 2.1 s to 1.6 |
| Origins are sorted by keys of one word | About 0.3 s |
| The digest lists and prefetches the vectors of a batch first, and its powers take five small tables and no reduction. The set of checked rows prefetches too. | Together about 3 s. They share one symbol with the lookups, and were not separated. |
| A sole owner ranks a level in one array, which all threads fill | Ranking had left the machine nearly idle for 3 to 6 s in every fifth level. Not timed alone. |
| A dictionary grows without comparisons, and prefetches its slots | All threads had waited for up to 2 s. Not timed alone. |
| No new codec is chosen once less than half of the search remains, unless the dictionaries outgrow their memory | A choice at 98% of `t3_l4` had made its last levels take 10 s of 123. |

These gained nothing, and were not kept: batches of 256 and 512 states instead of 128 (57.0 to 59.4 s, and 61.5 to 60.9), inner lookups of long keys without a branch, and prefetches of item lists.
Buffers of 512 entries for each shard took 59.4 s against 61.5, for four times their memory.

In three pairs each, these changes took `t3_l3` on one thread from 60, 76 and 69 s to 57, 68 and 64, and the commit protocol to depth 21 on 4 threads from 48, 46 and 43 s to 44, 42 and 40. Only Neon had been profiled for them.
Kafka 3.5, which has 2.4 million states, did not change.

On 32 cores the first run with them was no faster: 1.32 billion states in 351 s. It also had narrower keys in the tables, and so far more inner groups, and each check of the caches visited all of those. That took 10% to 15% of the samples.
The groups are now measured after work in proportion to their number, so their charged memory can lag by about two entries per group.

## Result, and what remains

One run of `t4_l4` on 32 cores in 64 GiB had 2,748,316,227 of about 2.76 billion states when its deadline of 790 s passed. That is 3.5 million a second, against a target of 5.8, and it peaked at 53 GiB. The host withheld 12% of the processor time.
It had 905 million states after 246 s, and the first profile after 247 s, so no gain on 32 cores has been shown. 99% of its memory was in huge pages for four minutes, and about 80% later.

Retained memory has a price: the process had 44 GiB after 180 s, against 26 in the first profile. Its first shard became cold at 434 million states instead of 725 million, but a build before the last two changes did so at 567 million, and
the causes were not separated. A cold level takes 14 to 20 s besides its expansion, against 7 s for a warm one. One change of the ownership key, at 238 million states, takes 11 to 15 s.

## Soundness

- A row is dropped before the visited set only if the open level has a row with every word of its key, so it is not new. The lesser origin stays, as before. The random rows of the test reach that over 50,000 times, and catch an omitted comparison.
- The ranks are the same indexes into the same sorted origins. A sole owner is compared with a sequential search over 70 levels, which catches reversed ranks.
- The order of expansion and the codec never affect a result, so a sort key may ignore bits.
- The digest adds the same vectors in the same order. An unreduced product is below 2^63, and eight terms below 2^128. Random exponents are compared with full powers, and the
  [random specifications](canonical-forms.md#tests) with the sum over all images; they catch an ignored local code in the new pass.
