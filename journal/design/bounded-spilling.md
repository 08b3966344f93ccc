# Bounded spilling

A cluster ended as out of memory once its states needed about three times its memory, although one process finished with a tenth.
Visited sets are now divided into partitions on disk, and the ranking of a level into slices.

## The cause

The failures came just after the end of a level, with only 27 to 68% of the limit charged. Splitting hot shards eight times sooner had not helped.
So a temporary allocator recorded a backtrace for each live block of 400 KiB or more, and printed them when the pool stopped the run.

| At the stop | Replicated log, `MAX_TERM=3`, 84 MiB | Neon, 3 terms and 4 entries, 256 MiB |
|---|---|---|
| Resident; live; charged | 84; 68; 38 MiB | 258; 216; 193 MiB |
| The one shard that was being closed | 13 MiB of records, their copy of 13 MiB in `encode_table`, 4 MiB of slots, 4 MiB of new entries | 16 MiB of slots, for about a million records in small blocks, and up to 20 MiB of its open level |
| Other visited sets that were still loaded | 12 MiB | 33 MiB |

Three things multiply. An ownership key makes one shard several times the mean. The dictionaries pass their share, so the member stops compressing, and
a table that is read back grows about fivefold. Closing and writing it then needs two to three times its size. One process has no ownership key,
and its one set of dictionaries has all the memory.

The first guess was the allocator, which retains freed pages. It does hold 16 to 42 MiB, but that part is measured and lowers the shares.

Reading the code found a second unbounded use, which neither record shows: ranking takes about 70 bytes for each state of a member's level.

## Options

| Option | Judgement |
|---|---|
| Split shards by the memory limit | It needs a move of shards, which follows a level. A level or a change of codec can multiply a shard before that, and `Install` has the same problem. |
| Generations by age, each filtered in turn | The least origin of a key needs the whole open level in one table. |
| Sorted runs as the visited set | The right end state, since it also cuts the disk traffic. It replaces the segment format and recovery, so it is a separate change. |
| **Partitions by hash within a shard** | Chosen. No other member is involved, and the traffic of the tables is unchanged. |

A shard keeps one table while that, with its open level unpacked, is under a sixth of the free memory or a sixteenth of all. The estimate uses the
widths of the current codec, so it sees the growth before the table is read. Beyond that, the partitions are built from the history, with room to triple.
Their number assumes that every waiting entry is new. Using that bound for whole tables too would have partitioned nearly every spilled shard, since
most successors are duplicates.

`close_shards` now takes the loaded tables first, so that they are spilled before another is read.

A ranking cuts the origins at sampled quantiles. Each slice takes two rounds, its ranks go to disk, and the level is expanded slice by slice.
Each slice reads the whole level twice, so the cost is quadratic in the level, but only one level in four or five is ranked.
A member whose origins crowd into one slice exceeds its share by that skew.

## Results

Eight one-thread workers, on eight cores that other jobs also used, so the seconds are rough. These are single runs, with files in the page cache.
No run restarted, and the counts and digests of the replicated log equal those of its runs in memory.

| Model | Limit of a worker | Before | Now | Peak disk |
|---|---|---|---|---|
| Replicated log, 305,324,295 states | 280 MiB | Failed twice | 142 s | 7.2 GiB |
| | 84 MiB, a tenth of its need | Failed twice | 257 s | 9.6 GiB |
| Replicated log, 97,134,133 states | 110 MiB | Failed once | 71 s | 2.2 GiB |
| | 84 MiB | Failed twice | 95 s | 3.9 GiB |
| Neon, 88,098,003 states | 256 MiB | Failed twice | 208 s | 6.2 GiB |

Runs that finished before cost the same. In CPU seconds, alternately, for the 97 million states:

| Run | `9e36f784` | Now |
|---|---|---|
| One process, 8 threads, in memory | 163, 164, 158 | 155, 166, 167 |
| The same in 700 MiB | 246, 250 | 258, 249 |
| Eight workers, in memory | 174, 159, 163 | 165, 162, 175 |
| Eight workers of 200 MiB | 209, 214 | 219, 208 |

Still in memory, and growing with a level: the descriptors of its chunks and of spilled blocks, at under 1% of their data. A sole shard is never partitioned.

## Why no result changes

- Equal states have equal hashes, so they meet in one partition. The order within a level never mattered: the least origin wins.
- Only the last chunk of a level has the total that a restore checks. One entry is held back for it, so a half-written level cannot look complete.
  After an error the level's chunks and all partitions are dropped, and the partitions are built from the history again.
- Slices are disjoint ranges that cover all origins, and a rank adds the lengths of the earlier slices. An entry that no slice or two slices expand
  breaks the ledger's rule that a level expands what it inserted.

`memory_tests.rs` loses a member in every round of a partitioned search, and `flat_tests.rs` compares sliced rankings with a sequential search.
Tests of both assert that they reach the mechanism. They catch two planted bugs: a rollback that leaves its states in the partitions, and ranks that
omit the earlier slices.
