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
| Estimating leaf sizes ([locality](locality.md)) | `large` no longer overflows the dictionary and restarts |
| `pext` and `pdep`, loops specialized for 1 to 4 words, a counting sort of the entries | German 248 to 162 ns and FLASH 418 to 331 ns, but measured together, with different leaves and under load |
| Prefetching a frontier's cores | Puzzle 990 to 780 ns, under load |
| Inserting a group's leaves in one pass | None: 610 instructions before and after |
| 256 or 1,024 shards instead of 64 | None, or worse: chain replication 381, 552 and 791 ns |
| mimalloc with huge pages; medians of 3 on a quiet machine | 32 threads: `large` 3.50 to 2.35 s, puzzle 1.54 to 0.77 s. One thread: none. |
| mimalloc without huge pages | `large` 3.02 s |
| Huge pages only once a search is large | An idle worker takes 15 MiB instead of 27 |
| Coarser memory accounting | Not measured by itself |

## 32 threads

`large` had a parallel efficiency of 57%, `medium` took 0.44 s and the liveness defect at `tiny` 0.5 to 0.7 s. All
timings here are from otherwise idle 32-core AMD EPYC virtual machines.

### The ceiling

Independent one-thread processes on `medium`, side by side. They share nothing but the hardware.

| Processes | 1 | 8 | 16 | 32 |
|---|---|---|---|---|
| Median seconds in wide levels | 2.00, 2.15 | 2.22 | 2.71 | 3.18, 3.41 |
| Efficiency | 100% | 93% | 76% | 63% |

So 63% is this machine's ceiling, and the target of 75% is above it. The virtual cores are probably hyperthreads,
though the guest does not show that. `large` in 2.14 s is 62%, against the earlier 42.3 s on one thread.

### The breakdown before the changes

Milliseconds of one run each, from temporary timers.

| Phase | `large` | `medium` | `tiny`, liveness defect |
|---|---|---|---|
| Start, parsing and compilation | 27 | 17 | 15 |
| Planner | 40 | 32 | 21 |
| Narrow levels and widening | 25 | 12 | 15 |
| Wide levels | 2,005 | 288 | 30 |
| The share of those that the threads were in a task | 93% | 75% | 19% |
| Audit | 139 | 10 | |
| 382 sweep rounds | | | 424; 31 on one thread |
| Teardown, saving and exit | 61 | 34 | 26 |
| Whole process | 2,307 | 405 | 556 |

The kernel, page faults included, took 3% of the processor time of `large` and 14% of that of `medium`. Two costs were
avoidable. Waking 31 threads took 1.1 ms in every round, however empty. And threads were parked on the leaf dictionary's
lock, whose holder hashed every leaf that it had not yet seen.

### Changes

Each was switched off by itself in alternating runs. Medians and ranges are in milliseconds, of 7 or 15 runs. Only the
first gain is larger than the ranges.

| Change | Case | Without | With |
|---|---|---|---|
| Waking one thread per 0.5 ms of recent or elapsed work, instead of a limit that never fell | `tiny`, liveness defect | 420 (409-428) | 123 (111-138) |
| | `medium` | 288 (265-317) | 289 (272-329) |
| Hashing new leaves outside the dictionary's lock | `medium` | 310 (286-343) | 289 |
| Huge pages from 1 MiB divided by the thread count | `medium` | 308 (289-348) | 289 |
| 8 shards per thread instead of 16 | `medium` | 302 (286-327) | 289 |
| Memoizing disabled rules in the planner's walks | `medium` | 297 (277-325) | 289 |

All five together, in 3 to 11 alternating runs. For `medium`, the defect, `german` and `top-spin`, the JSON results were
compared and differ only in the elapsed time.

| Case | Before | After |
|---|---|---|
| `tiny`, liveness defect | 558 (536-590) | 152 (128-163) |
| `tiny` | 164 (160-171) | 116 (100-125) |
| `medium` | 425 (402-466) | 301 (281-312) |
| `large` | 2,173 (2,099-2,242) | 2,140 (2,110-2,186) |
| `german` | 386 (377-400) | 300 (281-305) |
| `hot-counters` | 538 (512-594) | 402 (398-418) |
| `top-spin` | 696 (652-713) | 636 (616-693) |
| `chain-replication` | 500 (481-531) | 480 (465-484) |
| `deep-pipeline` | 1,190 (1,186-1,196) | 1,202 (1,191-1,329) |

### What failed

| Attempt | Result |
|---|---|
| One thread per 0.1 ms of work | The defect took 493 ms: wake-ups count as work, so 32 threads justified themselves |
| Waking threads as a binary tree | `medium` 289 against 291 ms |
| Binding each worker's memo to one system thread | `medium` 289 against 294 ms, `large` no change |
| Padding the dictionary's lock and the reference count to their own cache lines | `medium` 289 against 283 ms |
| Inserting a level without reading the dictionary's length | `medium` 289 against 290 ms |
| Doubling each thread's buffers | `large` 2% and `top-spin` 5% faster, within the ranges, for more memory |
| Not freeing the shards before exit | `medium` 309 against 318 ms, within the ranges |

## The worst case

The permutation puzzle has no locality and no independent rules, so nearly every group holds one state per level. The
machinery for groups is then pure overhead: 3,800 instructions per state for 3 firings, of which generated code is
210. No line accounts for more than 2%, and a round of small optimizations changed nothing. A second, flat store for such
models would save about 2,400 instructions by estimate. That would still miss 30 times Rumur's speed, and would duplicate
insertion, rollback, spilling and liveness, so it was not built.

## Not tried

Memoizing per leaf and tag would save about 110 instructions, but multiplies the memo. Column-wise SIMD evaluation of
rules addresses generated code, which is at most 6% of any profile taken.

## The machine changes the ratios

At f7bd8bb, `medium` on 32 threads took 0.41 to 0.92 s when it alternated with Rumur on a shared virtual machine, and
0.23 to 0.33 s on one that keeps its memory and has priority on its host. One-thread times on the shared machine were up to
twice those of 2189c45, which looked like a regression. It was none: alternating on the reserved machine, nine cases
took 28.3 to 30.8 s in all at 2189c45, and their sums at f7bd8bb were 27.5 to 29.5 s. A likely cause of the first gap is that the shared
machine returns free pages to its host, so that a run after a pause pays for host page faults. That was not confirmed.

The 600-worker times also fell between 107b430 and f7bd8bb: `typical` from 8.8 to 11.3 s to 5.4 to 8.5 s, and `stretch`
with a third destroyed from 110.6 to 94.0 s. The two commits ran on different clusters and did not alternate, so no
change can be credited with that.
