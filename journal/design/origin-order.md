# The order of expansion under a view or a symmetry

## The problem

Under a `VIEW` or `SYMMETRY`, 32 threads took 2.2 to 3.6 times the processor time of one. The guess was that each thread learns its own tables.
The count of successors that reach the engine showed a second cause, which does not fade in a long search:

| Successors sent, in millions | 1 thread | 32 threads |
|---|--:|--:|
| Neon `t4_l4` to depth 21 | 8.0 | 10.9 |
| The commit protocol with 864 permutations, to depth 15 | 3.7 | 5.0 |
| Kafka 3.5 | 7.2 | 11.5 |
| etcd to depth 11 | 2.8 | 5.6 |

One thread keeps one shard, and so breadth-first order. Its batches hold siblings, whose [common successors](canonical-forms.md#repeated-successors) are dropped before
their canonical form. Several threads took their tasks shard by shard. [Frontiers](thread-scaling.md) cannot help, since a later duplicate may replace an entry.

## Options

| Option | Outcome |
|---|---|
| Waves: all threads expand adjacent tasks, and each shard takes their successors in the order of the tasks | Not built. The open level would need no index, and a rank would be a position. But every thread would see every part of a level, a slow thread would stop all others, and it works for neither pieces nor several members. |
| Pieces that are ranges of origins | Not built. A position is a fraction of the sorted rows, and each piece would decode the whole level. |
| Buckets from the boundaries of the previous level | Not built. A recovery, a piece and a move lack those, so sampling is needed anyway. |
| **Sort each piece by origin, in runs and buckets** | Chosen |

Each thread sorts runs of 2 MiB and packs them. Samples of the runs give the boundaries of the buckets, and a task merges one bucket from all runs.
A thread starts with a contiguous range of buckets, so it keeps the descendants of its own states. The lookups of ranks ascend too.

Processor seconds with 8 threads on 2 cores of a loaded machine, both builds at once, with link-time optimization, in single runs:

| | Whole levels: before | After | Pieces of 0.3 s: before | After |
|---|--:|--:|--:|--:|
| Neon | 23.9 | 19.6 | 22.0 | 22.6 |
| Commit | 12.1 | 6.7 | 12.1 | 8.7 |
| Kafka, whose levels are too short for pieces | 9.8 | 7.3 | 9.6 | 7.1 |
| etcd | 20.8 | 14.9 | 19.9 | 17.2 |

With whole levels, the successors sent fell to within 1.5% of those of one thread, except on etcd (3.9 million). Pieces separate some siblings, and Neon then gains nothing.
Batches of 512 states instead of 128 dropped 4% more successors, and gained no time.

**Soundness.** A level keeps the least origin of each key, in whichever order its states are expanded. The ledger compares the count and the checksum of the expanded entries
with those of the level. Twelve random models whose hidden word decides their successors are compared with a sequential search, on up to three members, with pieces, windows and
stealing; each has levels of over 2,000 states. A planted fault that skips the first entry of a run fails them.

## The open level

An open level with origins held unpacked entries in a growing vector, and an index of 8-byte slots: about 110 bytes an entry on Neon. A growing search has a third of its states there.

Its columns now take whole bytes, in blocks of 1,024 rows, so one row can be read or replaced without its neighbors. Single bits would save about 3 of 19 bytes, and widen eight times as often.
The index has 4-byte slots in buckets of 8, and is rebuilt from the rows. Rows inside the hash table would save one cache miss, but the wide rows of a view would pay for the free slots.
The peak of Neon to depth 21 on one thread, which needs no index, fell from 440 MiB to 355.

**Soundness.** A column widens before a batch is stored. The index only proposes rows, whose keys are compared. A test with 400,000 random rows, whose columns widen from 1 bit to 64,
compares every row with a map, and catches two planted faults: an omitted comparison of the keys, and a replacement that overwrites the next row.

## Waiting for a shard

On 32 cores, Neon `t4_l4` fell from 3.5 million states a second to 0.9 when it changed its codec at 120 million states, with 6 to 15 cores busy. A shard converts or grows its
visited set under its lock. Every other thread soon had four buffers for it and waited, so the shards were converted nearly one after another. A thread now defers up to 16 MiB of
successors for busy shards, and meanwhile converts another shard.

With 256 shards, a buffer held only 10 to 32 long entries, too few for their cache misses to overlap. It now holds 128 if the memory allows. With 32 threads on 4 loaded cores, both builds at once, Kafka
went from 13.6 to 11.7 processor seconds, and the commit protocol to depth 16 from 20.9 to 18.0. That costs 4 to 5 MiB for each thread.

Four runs for each thread made a bucket of Kafka's short levels unpack two entries at a time, which took 6% of the search. There is now one run for each thread; that gain was not measured.

## Showing a violation sooner

A state is checked when it is expanded, so a violation shows about one level later than in TLC, which checks each successor. On CCF with 7 entries of history, the violating state is generated after about 1.6 s, and
named after 5 to 7 s of 14 (one thread, under load). Neither remedy was built:

- Checking a state when it is inserted decodes it twice, by estimate 5% to 8% of every search that has no violation.
- Checking successors for 3% of the time needs an evaluator of its own, so that the doubts of a result do not depend on the clock. It would check about 8,000 of that level's 557,000 states, and the first violating one is the 55,000th.

Random walks found this violation after 0.3, 1.2 and 2.3 s, but beside a search they get a twentieth of the time.
