# The flat search on many machines

## Problem

At `164760f` a flat search on a cluster was 2 to 3.5 times slower than at `b8ecdee`, and eight machines were no faster than one on
the replicated log. Every successor crossed the network, as 220 to 535 bytes a state on 600 machines, and members were idle for
20 to 55% of the time.

## Method

All times are seconds from submission to the saved verdict on one-core virtual machines with 4 GiB, whose traffic is tunnelled on
that core. The builds had no link-time optimization. *Log* is `replicated_log.m` with `MAX_TERM=3` (97 million states), and
*producer* is `producer-4` (149 million). Unless a row says otherwise it has `--space flat` and 64 workers. Two sets of machines were used,
A and B; B was slower, and figures compare only within a table. Identical runs differed by up to 25%.

**Machines differ by a factor of 3 to 5.** Eight machines of B took 149, 158, 219, 223, 264, 270, 297 and 476 s for the log alone.
A first estimate of the speedup used a single fast machine, and was too low by about half. The baseline is now the mean rate, 229 s.

## Ownership keys and agreed ids (set A, single runs)

| Step | Log | Producer | Neon `t3_l3` |
|---|---|---|---|
| Key from a sample of a level, and agreed ids | 13.9 | | |
| Fewer widening steps | 13.5 | 14.5 | 14.7 |
| The same, without the grid | | 15.3 | |
| Shares in proportion to speed, up to 1.8 times, after each growth by 25% | 17.7 | 15.1 | 11.8 |
| Those moves damped; only a quarter of a level offered to thieves | 12.9 | 13.6 | |
| A coarser key, with a load deviation of 0.2 instead of 0.1 | 11.0 | 15.7 | |
| Deviation 0.1; shares up to 1.1 times; ids coded by columns | 10.9 | 12.4 | 8.6 |
| A new key after each threefold growth | 10.9, 9.5 | 10.5, 11.1 | 8.5 |
| The same, with the parts of the storage codec as the agreed parts | 12.9, 12.1 | 12.4, 12.7 | |

Wrong guesses:

- *Fast members should get much more.* They then forward and decode more, and become the stragglers.
- *A key stays balanced.* The fullest member's level grows to twice the mean late in a search, and to four times under the coarser key.
- *One set of parts can serve storage and the network.* Batches grew from 46-57 to 73 MB a worker on the log.

## The waits of a level (set B)

After those steps the log took 12.1 s, of which the average member explored for 3.3 s. The rest was: waiting for the slowest member,
2.1 s; barriers, 1.8 s; samples and moves, 3.9 s; and 1 s before the search had all members.

| Step | Log | Producer |
|---|---|---|
| Before | 16.8, 21.1 | 22.4, 19.7 |
| Chunks offered on demand; packets sent before the barrier; samples sent to one member; speeds used by every move | 19.7, 16.0 | 18.4, 18.0 |
| A waiting member inserts the batches that have arrived | 13.7, 15.2 | 19.8, 16.7 |
| Half as many samples; a new key needs a gain of 10%; parts are kept while they work; smaller parts | 11.6, 13.1 | 15.3, 14.7 |
| The sample takes 12 random steps first (`f8d7cf3`, removed again) | 12.2, 10.4 | 15.7, 14.9 |
| The same, with the larger parts | 12.8, 12.6 | 15.7, 13.2 |

The rows within each group of three ran alternately. Then the ids were looked up in the dictionaries of the store instead of a general hash table,
and shares followed the speeds earlier. On 64 workers that was within the noise (log 10.8-13.0 to 11.0-13.6, producer 13.7-15.9 to
13.5-14.6), and on 8 it gave 54 to 44 s and 56 to 45 s, in single runs.

| By itself, single runs | Log | Producer |
|---|---|---|
| Default | 10.4 | 13.2 |
| Without stealing | 12.3 | 16.8 |
| Without LZ4 | 11.6 | 15.5 |
| Without the grid | | 18.0 |

Wrong guesses:

- *A barrier is cheap.* A packet left only when it had 256 KiB, so nearly all of a level's bytes moved inside the barrier, one hop after the other.
  Every new set of parts also filled the reports with 4,096 values for several rounds, at about 0.1 s a round.
- *A sample is cheap.* In the report it reached every member, and cost 0.5 s.
- *A finer key helps on many machines.* With a deviation of 0.04, `producer-5` on 495 workers took 14.2 and 12.6 s instead of 11.3.

The changes that share a row above were not measured separately. Three more were not measured by themselves: a search may widen right after the
level that an epoch repeats, levels under 20 ms have no stealing, and slow members do not plan.

On 495 workers, a grid of two dimensions instead of three took the larger log from 66 to 55 s, and `producer-5` from 11.7 to 11.8 s. Those are single
runs, so the default stayed.

## Where the time goes

| Workers | Run | Bytes sent per state | Idle share | Time of those bytes, at 25 ns each |
|---|---|---|---|---|
| 64 | Log | 30 to 38 (set A) | 38% (one worker, before the waits were filled) | 1.3 s of about 11 |
| 64 | Producer | 31 to 38 (set A) | 30% (one worker) | 2.0 s of about 14 |
| 64 | Neon `t3_l3` | 75 (set A) | Not measured | 0.5 s of 8.5 |
| 600 | Neon `t4_l4` | 120 (set A) | Not measured | 14 s of 186 |

The network is no longer the limit. In the large levels on 495 workers the slowest member takes 1.6 to 2 times the median, and it is a different
one in each level, so no placement removes that wait.

## An open defect

One of two runs of Neon `t4_l4` on 495 workers lost 50 of them within 11 s of the first rebalancing for memory, at level 39. They missed their heartbeats.
On the inspected one, the run had 0.7 GB charged when the pool stopped it at 3.3 GB, and the kernel killed it at 3.9 GB. The other run rebalanced at levels 38
and 43 and stayed near 1 GB, except for one worker that grew by 0.9 GB in levels 49 and 50, perhaps through a change of its codec. Neither
was reproduced on one machine.

## Not built

Time slices, and a recovery that never rolls back, were neither built nor measured. Slices would average the noise above over many levels.
They need a ledger without reproducible levels, and do not apply under `VIEW` or `SYMMETRY`.
