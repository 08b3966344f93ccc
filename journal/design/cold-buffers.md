# Buffers instead of visited sets in cold shards, and longer merges

This continues [spilling in wall time](spilling-in-wall-time.md). *Log* is `replicated_log.m` with `MAX_TERM=3`, and *Neon* the safekeeper specification with 3 terms and 4 entries.
The code is `crates/engine/src/store/shard/buffer.rs` and `crates/flat/src/ranked`.

## Problem

At a tenth of its memory the log ran at half of its rate, and Neon at a third. The target is 70%. These are the CPU seconds of one profile each, on 4 threads of a loaded machine.

| | Log in memory | In 160 MiB | Neon in memory | In 256 MiB |
|---|--:|--:|--:|--:|
| Ranked rows, sorts and zstd | 9 | 91 | 25 | 168 |
| Visited sets and their tallies | 38 | 39 | 23 | 31 |
| Allocator, copies and kernel | 20 | 58 | 38 | 137 |
| The TLA+ evaluator and its tables, without vectorized loops | | | 99 | 491 |
| All | 164 | 312 | 368 | 1,124 |

A cold shard paid for a visited set and for a sort. The set removed only a third of the log's successors and a fifth of Neon's. Of the log's 160 MiB, 85 were uncharged, so a merge had 3.4 MB, with blocks
of 1,650 and 3,300 rows. Half of Neon's loss is not storage: its evaluator discards its caches at 10 MB a thread.

## The block format is not the lever

I replayed all deltas of three real shards through sorting, merging, summarizing and decoding, with the old and the new code in one process. The times vary by up to 40% with the load, so only those side by side compare.

| Change | Log, ns a state | Neon | Judgement |
|---|---|---|---|
| Blocks and windows about five times as long | 1,261 to 913 | | The only large gain |
| Sort by one word at a time, and the ties by the next; sort values by their varying bits; store only those bits; compare with a bound without allocating; list used codes by masks | 1,261 to 1,193, and no gain with long blocks | 1,512 to 1,384 | Kept. The log's blocks are 5% smaller. The parts were not measured alone. |
| Keys in four interleaved lanes, to shorten the dependency chain of decoding | Decoding: 244 to 245 | 218 to 246 | Not kept. On busy cores with two threads each, instructions count and latency does not. |
| Summarize after 2, 3 or 6 levels, with ratios of 1 to 4 | Within the noise | | Not kept |

The profile is flat: a state passes about 46 times over each column, at about 1 ns. I estimated three larger designs and built none.

| Design | Estimate |
|---|---|
| Subtract by hashes of rows, instead of translating the candidates for each section | 110 ns instead of 135, and slower in the last levels, which scan the most |
| Deltas and summaries whose keys are the codec's ids | About 500 ns in all. But each level must then be sorted twice, a cluster needs portable deltas for its copies anyway, and cleared dictionaries need the present format too. |
| Bloom filters for old blocks | One old row in 240 matches, so every block would still be decoded |

## What changed

- **A cold flat shard appends its successors to a buffer**, packed, and the sort of a delta drops the duplicates. A row takes half the memory that it took in a set, so deltas are longer.
- **The first deltas of a level have long blocks**, and only later ones short blocks. Most levels have few deltas.
- **All buffers are sorted before the first merge**, which then get half of the memory instead of a quarter.

On a quiet machine, eight runs of 4 threads at a time, one run for each row unless it has two figures:

| Log | Seconds | CPU seconds |
|---|--:|--:|
| In memory | 33, 35 | 128, 138 |
| In 160 MiB, with visited sets | 60 | 235 |
| With buffers | 61, 55 | 237, 215 |
| And half of the memory for merges | 52 | 203 |
| Instead, blocks twice as long and longer windows, beyond the budget | 53 | 208 |
| The last, and flushing at 70% of the threshold instead of 58% | 49 | 189 |

**The buffer gains far less than the 12% that I expected**, perhaps 4%: the sort now has 4.0 rows a state instead of 2.7. It halves the system time, and the outbox in 100 MiB took 47 CPU seconds instead of 49. The last two rows
are not in the code. They take the margin that keeps small limits from running out of memory.

These runs used a build whose shares could be varied. The code is nearest to the row of 52 s, which is 65% of the rate in memory. It was not timed again after the buffers were sorted before the merges, and after
[the dictionaries were bounded](../bugs/engine/dictionaries-grow-within-piece.md). The page cache was not limited. By a trace, the merges read 12.8 bytes a state of closed levels, and 4.7 of deltas.

Neon in 256 MiB took 258 s against 93 in memory. Twice the share for caches gave 241 s, three times the window for [origin order](origin-order.md) 245 s, and both 231 s. Three times the share ran out of memory. None is in the code. To reach
the target, the evaluator needs caches that its threads share, or that it evicts in parts.

## Why no result changes

A level is the union of its candidates, with the least origin of each state, less the closed levels. The buffer only delays the removal of duplicates, which the merge of several deltas already does by the same function. Every path that empties a
visited set or saves a position encodes the buffer first, and closing a level with a buffer left is an internal error. The buffer adds up the hashes of all successors as they arrive. The sorted states, each times its number of copies, must give that sum,
so the check now covers the dropped duplicates too, which a visited set was trusted with.

`ranked/tests.rs` compares 1,000 random sorts of batches with ordered maps, and asserts over 1,000 replaced payloads and 20 keys of three or more words. The engine's searches that flush at every insertion go through the buffer, and are compared with warm ones under
losses. `delta_tests.rs` plants a sort that skips the first batch, for states with and without origins, and requires the buffer's own error, which shows that they reach it.
