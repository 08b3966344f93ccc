# One node: the roofline, and how far the engine is from it

## Roofline per state

Estimates for the outbox model on one core, at 2.07 firings per state:

| Cost | Scalar checker with one table | With groups and memoized leaves |
|---|---|---|
| Guards | 93 rule instances: about 100 ns | Once per group and level: about 3 ns |
| Firing | 2.07 calls of 15 ns | 2 table reads, and 0.06 calls: 3 ns |
| Hashing | 2.07 states: 10 ns | 3 checksum terms of 2 multiplications: 4 ns |
| Cache misses | 2.07 of 100 ns, or 20 ns with prefetching | About 0.3 prefetched lines: 3 ns |
| Mispredicted branches | About 6: 30 ns | About 2: 10 ns |
| Page faults | 40 bytes: 10 ns | 5 bytes: 1 ns |
| Disk | 32 bytes at 257 MB/s, in the background | 3.5 bytes, and none in the first 10 s |
| Total | About 200 ns, which a prototype reached | About 25 ns |

The engine takes about 62 ns on `medium`. Callgrind counts 610 instructions and 2.7 mispredicted branches per state:
35% in expansion, 22% in leaf sets, 9% in checks, 6% in the audit, and 2% in generated code. It is bound by
instructions, not by memory.

## Changes, each by itself

The development machine was shared, at load averages of 50 to 300, so only the allocator has clean timings.

| Change | Effect |
|---|---|
| Memoizing on the leaf, against the same engine with an empty leaf | German 970 to 184 ns, FLASH 1,254 to 321 ns |
| Estimating leaf sizes (`journal/locality.md`) | `large` no longer overflows the dictionary and restarts |
| `pext` and `pdep`, loops specialized for 1 to 4 words, a counting sort of the entries | German 248 to 162 ns and FLASH 418 to 331 ns, but measured together, with different leaves and under load |
| Prefetching a frontier's cores | Puzzle 990 to 780 ns, under load |
| Inserting a group's leaves in one pass | None: 610 instructions before and after |
| 256 or 1,024 shards instead of 64 | None, or worse: chain replication 381, 552 and 791 ns |
| mimalloc with huge pages; medians of 3 on a quiet machine | 32 threads: `large` 3.50 to 2.35 s, puzzle 1.54 to 0.77 s. One thread: none. |
| mimalloc without huge pages | `large` 3.02 s |
| Huge pages only once a search is large | An idle worker takes 15 MiB instead of 27 |
| Coarser memory accounting, and starting on 4 threads | Not measured by themselves |

## The worst case

The permutation puzzle has no locality and no independent rules, so nearly every group holds one state per level. The
machinery for groups is then pure overhead: 3,800 instructions per state for 3 firings, of which generated code is
210. No line accounts for more than 2%, and a round of small optimizations changed nothing. A second, flat store for such
models would save about 2,400 instructions by estimate. That would still miss 30 times Rumur's speed, and would duplicate
insertion, rollback, spilling and liveness, so it was not built.

## Not tried

Memoizing per leaf and tag would save about 110 instructions, but multiplies the memo. Column-wise SIMD evaluation of
rules addresses generated code, which is at most 6% of any profile taken.
