# The flat TLA+ search on several threads

## The problem

Each thread has its own values, trees and tables. CCF took 11 processor seconds on one thread, 25 on 5 and 61 on 32, where tlx takes 10.
Kafka and Neon reconfig took 9 s on 32 threads, and 2 to 4 on one.

All 32 cores were shared with other builds, at a load of 15 to 50. So wall times on 32 threads say little. The figures are processor
seconds of single runs without link-time optimization. Profiles by time interval found the causes.

## What was tried

Each change is on top of those before it.

| Change | Gain |
|---|---|
| The warm-up is counted over all threads, and not again after rows widen | Each of 32 threads had followed the trees for 16,384 rows, which took about a third of Kafka and Neon reconfig. Neon on 32 threads went from 9.2 to 7.2, together with the changes below. |
| Frontiers: a thread expands the states that it has inserted, in the order of their generation, and steals half of the longest queue | Together with the warm-up, CCF 23.0 to 18.4 on 5 threads, and 61 to 39 on 32. Notebook, medium, 4.3 to 3.8 on 5. |
| Each thread has its own copy of the layout and of the routines | Every recorded step changed a reference count that shared its cache line with the list of shapes. The two functions that waited took 21% of CCF on 32 threads, and under 3% afterwards. |
| The audit hashes an escaped value from its encoding, and interns none of its sets and sequences | A thread audits states that it has never seen. That took 0.3 s of wall time on 32 threads, and now 0.2. With the previous change, CCF 39 to 30. |
| A tree that misses in every second run starts its projections after 512 misses, and not after 8,192 | Together with the [faster evaluator](flat-tla-speed.md), CCF 25 to 22 on 32 threads |

The wrong guess was contention in the value store, which no two threads share.

## What failed

**Frontiers for Murphi.** Native code has no caches, so the second copy of a level only costs. On 5 threads, in two runs each,
chain replication took 9.6 and 12.9 s without them, and 12.2 and 13.7 with them. The Kafka producer took 6.3 and 6.7 without, and 6.7 and 7.1 with.

**Views and symmetries** have no frontiers, because a later duplicate with a lesser origin replaces an entry. Sorting a level by origin would
give the same order, and [was built later](origin-order.md). Merging origins and finding their ranks takes about 9% of Kafka on 32 threads.

## Result

CCF with link-time optimization, in alternating runs:

| Threads | Wall | Processor | tlx, wall | tlx, processor |
|---|---|---|---|---|
| 5 (three runs) | 2.7 to 3.0 | 12.9 to 13.9 | 2.0 to 2.2 | 8.3 to 9.6 |
| 32 (two runs) | 1.7 to 1.8 | 21.6 to 21.9 | 1.05 to 1.09 | 10.1 |

Each thread still learns the trees of the common values by itself.
