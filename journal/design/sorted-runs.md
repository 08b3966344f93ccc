# Sorted runs as history, copy and visited set

This is the storage half of [recovery without rollback](recovery-without-rollback.md). The code is `crates/flat/src/ranked` and
`crates/engine/src/store`.

*Log* is `replicated_log.m` with `MAX_TERM=3`: 97 million states of 17 words and a tag. *Neon* is the safekeeper specification with 3 terms,
4 entries and `SYMMETRY`: 88 million states with origins. All figures are single runs on 4 threads of a machine whose load was twice its
cores, so they compare CPU time, and differences under 10% mean little.

## Problem

A state was written as a segment, in a sender log and in a spilled table, and every level read and rewrote each spilled table. At ten times the
memory that was 6 times slower and moved 540 bytes a state. A cluster ran out of memory instead: a shard was loaded whole, shards under an ownership
key differ widely in size, and partitioning one copied it first. I did not find the exact allocation, since that code is gone.

## The format

The proposal had a dictionary for each *word*, and ordered states from their first word. That expands every key of 5 columns to 17 words and hashes
each of them, in both directions. I estimated 140 ns a write and 40 ns a scan, and did not build it.

If states are ordered as **little-endian integers** instead, every part of a codec is a contiguous range of the order. So the ranks of a row's
dictionary values, concatenated, order the rows as their states do, *wherever a codec cuts them*. The order is canonical, and yet a sort compares one
or two words and looks each distinct value up once. A block has its own columns and sorted values. A block with other columns is converted through
whole states, which is correct and slow.

| Keys of a block; log, bytes a state | Level | Summary |
|---|---|---|
| Differences as LEB128 varints | 1.57 | 0.57 |
| Lengths and bytes in two streams | 1.69 | 0.70 |
| **The length in the low 3 bits**, which decodes without a branch | 1.63 | 0.60 |
| The same in blocks of 8,192 rows instead of 32,768 | 1.78 | 0.71 |
| In blocks of 131,072 rows | 1.49 | 0.54 |

Two streams lose the matches between repeated subtrees. Random subsets of a level, like deltas, took 3.1 bytes at all three lengths, so deltas have
short blocks, and a merge holds up to eight times as many of them.

| ns a row, on 8 million states of four shards | Keys stored by row | By word, and the shorter side translated |
|---|---|---|
| Rank and sort | 82 | 71 |
| Encode | 48 | 35 |
| Decode to keys | 37 | 26 |
| Merge four deltas | 81 | 44 |
| Summarize | 99 | 64 |
| Scan a summary | 32 | 18 |
| Scan single levels | 43 | 37 |

The first version made a pass with a variable stride for each column, and translated every old row into the codes of the candidates. There are ten
times fewer candidates, so translating those leaves an old row only its decoding.

Small levels share a section, with a table of the level of each row. A level is sorted only when it is saved, cut into pieces or evicted, so a
short search sorts nothing.

## Cold shards

A shard whose visited set is too large sorts its candidates into a delta and empties the set. From then on the set only removes the duplicates
within one delta. Closing the level merges the deltas in windows, and subtracts the closed levels.

Memory is bounded because a set is flushed before its sort exceeds a share; a merge holds at most 64 short or 8 long blocks and a window of bounded length, and merges more
sections in passes; summaries keep the subtracted sections logarithmic in number; and the output moves to disk as it grows. The index stays in memory:
about 300 bytes a block and 200 a section.

| Log | CPU seconds | Read and written, bytes a state | Peak disk, bytes a state |
|---|---|---|---|
| The previous format, in memory (2.2 GiB) | 136 | 6 | 6.2 |
| Runs, in memory | 181 | 7 | 7.0 |
| And an ownership key (1.5 GiB) | 144 | 1.5 | 1.5 |
| Runs without a key, in 220 MiB | 609 | 181 | 12.7 |
| With the key, in 160 MiB | 570 | | 3.4 |
| And dictionaries with a larger share, which can be cleared | 272 | | 2.6 |
| And the faster scans, bounds of blocks and longer deltas, in 220 MiB | 197 | | 2.5 |
| The same, with its files dropped from the page cache five times a second | 241 | 24, and 29 at the device | 2.4 |
| The final code, in memory (1.5 GiB) | 142 | 1.5 | 1.5 |
| The final code, in 150 MiB | 261 | 30 | 2.9 |

The empty cells were counted twice by my script. Changes that share a row were not measured separately. The target of 70% of the rate in memory holds in
a tenth of what the previous format needed. In a tenth of today's need the rate is 54%: a merge then has about 6 MB, so blocks and windows are short.

| Neon, before the last two changes below | CPU seconds | Read and written | Peak disk |
|---|---|---|---|
| In memory (2.4 GiB) | 476 | 6 | 4.9 |
| In 490 MiB | 717 | 61 | 5.2 |

| Log on 4 workers of one thread, with two copies | CPU seconds | Peak disk |
|---|---|---|
| In memory (490 MiB each) | 213 | 4.2 |
| In 120 MiB each | 291 | 5.3 |
| In 64 MiB each, before windows were bounded | Out of memory at 45% and at 61% | |
| In 64 MiB each | 489 | 6.3 |

A worker has about 30 MiB that nothing charges. In 64 MiB it stays so near its limit that it returns free memory all the time, which is a fifth of that CPU time.


- **The ownership key matters more than the format.** Hashing whole states into 64 shards destroys the products that make a sorted run small. A sole
  member chooses a key at 500,000 states, if the forecast repays the move.
- **Dictionaries were the hidden cost.** They could not spill, so at their share the codec fell back to 17 raw words, with 4 times the time. Blocks need
  no codec, so now all shards become cold and the dictionaries are emptied. On the log the larger share alone sufficed.
- **A flushed delta enters the chain at once**, with the position that the shard already has. A delta may hold more than its position promises, and
  a temporary file would have doubled that traffic.
- **Most candidates are old states, not duplicates of each other.** I expected the length of deltas to decide the traffic. A cold level has 2.6 candidates
  a state, in 3 deltas a shard. Keeping the last levels in the visited set would remove many, and is not tried.
- **Bounds.** A block remembers the leading words of its first and last state once it has been decoded, and a merge skips it if no candidate lies
  between them. Before, each of the last ten levels scanned everything.
- **Becoming warm** is a ski rental: a shard that fits is loaded once its merges, with the next one, cost as much. My first rule counted only scans.
  But the first merge of a restored shard summarizes all its levels, which costs as much as loading them.
- **My first merge was not bounded.** A window ended at the least last loaded state of the *unfinished* streams, so the last window had every loaded row: four
  times its share. Now a window is cut until it fits.
- **A scan reads no payloads.** Neon's origins are most of its levels, so the states of a block have a checksum of their own. Its hot shards had over 16 deltas,
  and so a second pass, which shorter blocks now avoid. I have not measured Neon again.
- **Merges hid memory from the liveness check.** Their threads kept free pages, which the last measurement counted as uncharged, so in 64 MiB half of
  the runs refused a graph of 25 MB. Those threads now end first, and a refusal measures the process again.

Sets cannot be merged as rows. A cold shard of sets loads a summary of its union when it closes a level. A deep search keeps its Bloom filters, since
it cannot scan for each level.

## Why the results are the same

The closed level is the union of all candidates less all closed levels, with the least origin of each state. A warm shard computes that on insertion.
A cold shard removes a candidate early only if an equal one with an origin that is not greater is in its set, and every entry of the set enters a
section before the set is emptied. Equal states have equal codes within a window, because the window's values are the sorted union of those of its blocks.
A window ends at the least last loaded state of the unfinished streams, so no later row is equal or less. A block is skipped only if the
leading words of no candidate lie between its bounds. Dictionaries are cleared only between pieces, after every table, resident level, cached block and frontier
is gone.

The ledger still checks a cold search. The tally of a level is computed before it is encoded, and compared with the states that are decoded and
expanded. The audit merges all levels, so a state that a subtraction missed is counted once there and twice in the levels. Nothing checks that a merge keeps
a new candidate, as nothing checks that of an insertion.

`crates/flat/src/ranked/tests.rs` compares 1,000 random merges of blocks of random codecs with ordered maps, and asserts over 1,000 each of replaced
origins, subtracted states, windows and skipped blocks. The engine's tests compare searches that flush at every insertion with warm ones, under losses.
Four planted bugs each fail the first test: a block skipped when a candidate equals its last state, an absent value taken as present, the first origin
kept instead of the least, and a window that ignores unfinished streams.

The latest level is subtracted first, and its rows leave the window at once. A difference of sets does not depend on the order of its subtrahends, and each stream is compared with the
rows that remain. Two faults are kept in the code, and that test catches both: earlier levels that are skipped after a removal, and indexes that still count the removed rows.

## The disk's roofline

The disk here writes 1.8 GB/s, and a small cloud volume moves 150 MB/s. At 24 bytes a state the latter allows 6 million states a second, which is about
12 cores on the log. Before, it allowed 0.3 million.
