# Memory: one pool per process, and spilling on many threads

## Problem

Each run compared its limit with the resident size of the whole process, and only when its shards had grown. So
memory that no shard held was unbounded: one wide TLA+ step reached 2,976 MiB under a limit of 256. Runs share a
worker, so two static counters exempted a small run that had had a neighbor. The executable's pages counted too, and
were unmapped to lower the figure.

Spilling failed where it was needed. The producer with `NETWORK_CAPACITY=4` takes 1.9 GiB on 4 threads and 2.2 GB on 32, and
ended as out of memory under 1,000 MiB. With `NETWORK_CAPACITY=3` it failed under 110 MiB on 4 threads.

## Enforcing the limit

| Option | Outcome |
|---|---|
| Charge every allocation through the global allocator | Not built. Batches are allocated by the network and freed by a run, so a thread does not identify the run. An allocation also cannot fail. |
| Charge everything by hand | It misses whatever nobody thought of, which was the defect. |
| Charge the large structures, and let a thread measure the rest | Chosen. Evaluations already poll a stop flag for deadlines. |

The monitor reads `/proc/self/statm` at an interval that shrinks with the headroom, down to 2 ms. Uncharged memory is
attributed to a run only while it is alone. At the limit of the process it stops the newest run, which the scheduler
repeats with a share. Stopping the largest would let a small run with one huge step end a long one.

Code that does not poll can still pass the limit. A vector that doubled took one evaluation to 443 MB under 256 MiB, so the
allocator now unmaps a large block while it copies it: 254 MB. The clone of the sampler's evaluator after one huge step
still reached 330 MB.

mimalloc's purge delay went from 1 s to 10 s, which made the producer 5% faster on one thread for 3% more memory. The
monitor returns free memory earlier once it exceeds a quarter of the charged memory.

## Spilling

Three things failed on many threads. Each thread loaded a table, with up to three copies, at the same moment. Each buffer
of 2 KB was transcoded to the portable form and written with its own `open`. And 32 threads' buffers and allocator
pages alone filled 140 MiB.

Now a thread reserves three times a table's size before it loads it, and the reservations are limited to a third of the
memory. Inboxes are packed in blocks of up to 128 KiB, in the member's own codec. Threads are limited to one per 12 MiB.
The three were measured only together, on 4 cores of a shared machine, one run each:

| Case | Without a limit | Limit | With it |
|---|---|---|---|
| `NETWORK_CAPACITY=4` | 74 s, 1,929 MiB, 4 threads | 500 MiB | 137 s, 437 MiB, 32 threads |
| `NETWORK_CAPACITY=3`, 4 threads | 8.1 s, 383 MiB | 100 MiB | 32 s, 104 MiB with the executable |

The spill files fitted in the page cache. A third of the processor time is the kernel's, for copies and page faults.

Those 32 threads took turns on 4 cores, which hid a failure. On 32 cores the same case ended as out of memory in three of
three runs, after 11 to 29 million states. On 4 cores the process spiked by 110 MiB whenever the shards closed a level. The
likely causes are that all threads then do so at once, with buffers that the reservation left out, and that the planner took a
quarter of the memory on top. So a reservation now includes up to 4 MiB of buffers, shards are loaded one at a time while the
process is above 85% of its limit, a run may use the margin for 200 ms, and the planner gets a quarter of what is free.
**That was measured only on 4 cores again:** 168 s and 459 MiB, while a compiler shared them.

A trace of the monitor then showed about 260 MiB of uncharged memory beside 70 MiB of charged memory: 8 MiB a thread. That
much is now set aside before it is measured. On 32 cores, three runs stayed below 411 MiB and had found 131 to 144 of the 149
million states when a timeout ended them at 45 s. They kept only 8 cores busy, probably because the reservations admit few
shards at a time. Without a limit the whole check takes 22 to 31 s, and its liveness check 15 GiB.

## Deep searches

`deep_counters.m` has one shard of 520 MiB, and stalled near level 57,000 under 1 GiB: each level spilled the table and read it
back. Skipping that between levels still ended as out of memory. The guess that the copy of a widening table was the cause
was wrong: freeing it block by block changed nothing here. It was the spill after the audit. A sole shard now has no spill file,
and the search takes 6.7 s and 699 MiB.

A narrow search whose table did not fit still ended as out of memory, and past its limit: 1,000 states a level reached 2,157 MiB under
2 GiB with 951 MiB charged, because a growing table exists twice and polls nothing.

| Option | Outcome |
|---|---|
| Many shards, which spill | Not built. Each of 320,000 levels would read all tables, and add a chunk to each shard. |
| Map the table from a file | Not built. Each new state would dirty a page. |
| Empty the table, and index its part of the history on disk | Chosen. The index is written once, and a Bloom filter of 10 bits a state avoids 99% of the reads. |

A search of 40 million states still passed a limit of 128 MiB. Emptying at a sixth of the memory instead of a quarter did not cure that:
the lookups had made the search slow enough to move to many shards, with all its levels in their inboxes. It now stays. The filters may take a third; beyond that
the oldest are dropped, and each lookup reads a page per generation without one.

One run each, on a shared machine, with the files in the page cache:

| Case | Before | After |
|---|---|---|
| The infinite search, 2 GiB | Out of memory at 320 million states, 2,157 MiB | 576 million states at a deadline of 400 s, 1,738 MiB |
| 40 million states, 128 MiB (17 s in 2 GiB) | Not run | Verified in 134 s, 131 MiB with the executable |

## Wide evaluations

The sampler now moves its states and constants to an empty store after an oversized expansion, so that no thread copies the
rest. That took `WideStep.tla` to 228 MiB under 256, but it reached 214 MiB under 180, while the store's hash table doubled.
That growth now polls the stop flag. Triggering it where the step limit is checked did not work, since one enumeration never
gets there.

## A late monitor

On a loaded machine the wide step reached 321 MiB under 256. One operator could also pass the limit on an idle one: `UNION` of 36 million
integers reached 528 MiB, and a sequence that doubles 335.

| Option | Outcome |
|---|---|
| Check in the allocator | Not built. It cannot fail or take the pool's locks, and it does not see writes into a vector that has capacity. |
| A size limit on sequences and unions | Not built. It would refuse values that fit in a large memory, and not protect a small one. |
| Computing threads run the monitor's check if it is overdue, and announce copies of 1 MiB or more | Chosen. `UNION` now peaks at 235 MiB. |

## Planning in 28 MiB

The outbox model on two workers of 28 MiB needs sets, since the flat search has 18 MiB of uncharged memory there. With 40 processes on
4 cores, 9 of 48 runs ended as out of memory, those examined during planning, which took up to 14 MiB. Its threads never returned their free
memory. They do now, and the pool cancels the planner before it stops a run: 4 of 48 failed. The guess that no plan was
adopted in those was wrong. The slowed sets had been given up for the flat search, which the policy no longer does below 32 MiB a member.
Then 1 of 96 failed, because no screening passed. With any first plan accepted there, none of 96 did.
