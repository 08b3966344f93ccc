# Why spilling was slow in wall time, and what was not bounded

This continues [sorted runs](sorted-runs.md). *Log* is `replicated_log.m` with `MAX_TERM=3`: 97 million states, and 1.7 GiB in memory. Unless a figure says otherwise, it is one run
on a machine whose load was two to four times its cores, so CPU times within 10% are equal.

## Problem

At a seventh of its memory the log ran at 31% of its rate, although its CPU time suggested 54% to 73%. And several searches ended as out of memory in 48 to 96 MiB, which 9e36f784 finishes.
I had blamed both on 30 MiB that nothing charges. That was wrong for the failures, and only part of the waiting.

## What was not bounded

A temporary allocator counted the live bytes by size. In the first failure 54 MiB were live, and 0.3 charged.

| Cause | Fix |
|---|---|
| A sole shard returned each closed level as one list, also when it was cold | A cold sole shard takes the path of wide searches, which reads blocks |
| A search widens by its charged memory, and a flush frees that. So the search above never left its one shard. | After the first flush or archive, a member reports at least half of its limit |
| A deep search that had widened for a few large levels could not narrow once it spilled. Each level then scanned all earlier ones, and added a section and a run to each of 64 indexes: 400 states a second, until the indexes filled the memory. | On one member it narrows, if its mean level is small. The mean keeps the tail of a large search wide. |
| With 4,096 start states or more, a map was always wide, so each narrowing moved all states to the same shards again | That rule applies only to an empty ledger |

A deep search of 90,000 levels in 96 MiB took 39 s, against 13 s in 9e36f784. Each lookup in the archive decoded a whole block and interned all its values. Now the archive hashes ranked rows directly,
converts only the rows that match, and keeps its last blocks: 18 s in a build with assertions, against 14. Five such searches that were interrupted and resumed in 48 MiB finished.

## Why threads waited

These are the log's first 25 million states on 4 threads in 120 MiB. *Asleep* is the time in which a thread neither ran nor was runnable, by `/proc/*/schedstat`, so the load affects it little.

| Change | Thread seconds asleep | Releases of free memory, on 8 threads in 220 MiB |
|---|---|---|
| Before | 26.8 | |
| A merge reserves what it uses; the longest merge starts first; the audit has a task for each shard | 7.5 | 122 |
| The monitor unmaps by itself before it asks the other threads | 5.1 and 28.7 | 65 |
| Shards stay below the usage at which the monitor releases | 3.8 and 3.5 | 47 |
| In memory | 2.3 | |

- Every workspace added 4 MiB for buffers, also a merge of 1.5 MiB. A third of the available memory then admitted three merges, whatever the number of threads.
- mimalloc unmaps on one thread at a time. The monitor told all threads to release, lost that race, and measured a process from which nothing had gone yet. It then took the free memory as uncharged,
  and the pool as congested, which admits one workspace.
- With 60% of the limit uncharged, the shards' share put the process exactly at the 85% at which it releases. The last row costs shorter blocks, and perhaps 5% of CPU time.

**Only the first change is in the code.** The other two are in the commit "Keep a spilling search away from the pool's release threshold", which a later one reverts. With them, a liveness check of
2 million states in 64 MiB, which peaks within 2 MiB of its limit, ran out of memory in 12 of 16 runs instead of 1 of 8. I did not find why. They should return once that check has more room.

## Where the CPU time goes

A cold level has 4.0 successors for each new state, and 2.7 candidates. Of those, 18% repeat another delta, and **half of the rest are old states, 96% of them from the last four levels**. So more memory for the visited sets hardly
helps: a third fewer deltas had 2% fewer candidates.

| ns a row, on 4.3 million real candidates | Blocks of 3,072 rows | Of 8,192 | Of 32,768 | Rows for each state |
|---|---|---|---|---|
| Rank and sort a delta | 51 | 52 | 47 | 2.7 |
| Encode it | 69 | 54 | 50 | 2.7 |
| Decode and merge | 81 | 67 | 64 | 2.7 |
| Subtract | 50 | 42 | 33 | About 12 |
| Summarize | 96 | 80 | 59 | About 2.5 |
| Encode and decode the level | 114 | 93 | 74 | 1 |

That adds up to 1.0 to 1.5 µs a state, beside the 1.5 µs of a search in memory. 70% allows 0.6. **So this format cannot reach the target on the log**, and small changes will not: no function has a tenth of it.
Most of it is the values of each block, about one for each row, which every step sorts, compresses or translates. On Neon the same work is a fifth of the CPU time.

The roofline of runs whose keys are the codec's ids is far lower: a radix sort, bit packing and a merge of integers should take about 10, 3 and 5 ns, and a scan 3, by estimate. That is 0.1 to 0.2 µs a state. Such runs would serve as summaries and as
the deltas between two saves. They die with a dictionary, so the dictionaries would have to spill instead of being cleared. That is the next design to try. The disk is not the limit: 31 bytes a state at 1.4 million states a second are 43 MB/s.

| Attempt | Result |
|---|---|
| Frames of 16 KiB instead of 1 KiB | Kept. Encoding a delta took 43 ns instead of 59, and all steps 12% less, at the same size. |
| Subtract the latest level first, and drop its matches before the next | Kept. At most 10% of a subtraction, which is within the noise. |
| zstd at level -1 | 2% less time, 18% more bytes |
| Sort a block's values by their varying bits alone | No gain on the log, or on `Commit.tla` with a million states. Not kept. |
| mimalloc with slices of 16 KiB (`-DMI_ARENA_SLICE_SHIFT=14 -DMI_BCHUNK_BITS_SHIFT=9`) | 17 MiB less uncharged memory on 4 threads and 30 on 8, since each thread keeps a page of each size class. It changes every allocation, and I could not time it on 32 threads. Not kept, but worth that measurement. |

Two changes to merges need an argument. Removing a row from a window after one subtraction cannot change a later one, and a stream that an empty window leaves behind is consumed by the next, like one with a gap. The number of sections in a pass only changes how the union is
bracketed. `ranked/tests.rs` compares random merges with ordered maps, and every pass checks its [tally](../bugs/engine/delta-tallies.md).

## Results

A machine with 32 cores ran four of these side by side, twice, after the first change of the second table and before the others. Its host took a tenth to a fifth of the CPU time.

| Log | In memory | Small limit | Rate | Read and written, bytes a state |
|---|---|---|---|---|
| 8 threads, 220 MiB | 35 and 32 s | 66 and 70 s | 53% and 46% | 31 |
| 8 workers, 64 MiB each (320 in memory) | 58 and 69 s | 94 and 140 s | 62% and 49% | 83 and 96, with copies, against 26 in memory |

The page cache was not bounded.

## A level of 20 million states on each member

Every piece adds a delta to each shard, so a level of 200 s has over a hundred. A pass merged at most 64, whatever the memory. It now takes as many as a third of its memory holds, and its windows grow with their number.
The other structures stay small at 200 million states a member, by calculation: 300 bytes of index for each block of 4,096 to 32,768 rows, and at most a dozen sections to subtract. The copies do not: eight of Neon's 6.5 bytes a state are 10 GB.
