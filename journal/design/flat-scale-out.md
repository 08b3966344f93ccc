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

## Stragglers (set C)

The last sentence above was a wrong guess. Timers on every member showed that most stragglers last for many levels, and that the engine caused them.
*Large log* has `KEY_COUNT=2` (688 million states), and *huge log* also `MAX_TERM=4` (3.7 billion). Figures are single runs.

| Cause | Evidence | Remedy |
|---|---|---|
| Stealing | A victim must encode each stolen state, and then receive the successors that would have been local. In the large log one member lost all its states to thieves in 11 levels, and still took twice the mean. | Steal only if the measured costs save the victim 60%. Neon passes, the log mostly does not. |
| Checkpoints | All members wrote for 1 s in every 10. | Write while waiting, and for 0.1 s when a checkpoint is due |
| Changes of the codec | In the huge log on 300 workers, four late levels of under 1 s took 2 to 4.5 s, each through another member. | Members change together, and only while two thirds of the search remain |
| A bad codec | On 32 machines of 8 cores, members replaced five small dictionaries by two huge ones, and back: levels of 16 and 20 s. On one machine the producer dropped a dictionary of 23,000 entries, because a sample of 4,096 states suggested millions. | Judge an existing dictionary by its size and growth; price insertions, and cache misses twice as high |
| A large value of the key | One of 300 members spent 7 times the median on receiving, with an average share of the states. Probably many steps lead to its states. | A third of the sample are successors, and no value may hold over a third of a member's load |
| A late epoch | The run kept 64 of 300 workers for 3 s. The epoch that added the rest interrupted a move, so they got only the lost ranges, for 6 s more. | A steep search asks for all workers at once, and widens also after a partial loss |

Without stealing and checkpoints together, the large log on 64 workers fell from 57 to 43 s. With all remedies it takes 43 to 46 s, with checkpoints. The other
remedies were not measured by themselves on a cluster. On 8 threads of one loaded machine, the prices of dictionaries took the log from 29.9 to 20.5-23.6 s.

| Also tried | Result |
|---|---|
| Two dimensions of the grid instead of three, on 300 workers | 15.8 s against 20.3. It is now the default up to 800. |
| Shares up to 2.5 times the mean, resized after each doubling | Unfinished after 80 s, against 57. Moving a state costs about as much as exploring it, and speeds change. |
| Shares up to 1.5 times, without stealing | 46 s against 43 |
| A sender does not intern a successor for another member | No gain in processor time on 8 or 32 local workers: those lookups hit the cache. It stays, because dictionaries then hold only what a member stores or steals. |

## Time slices

Commit `0f60965` ends a round after 0.5 s and keeps the unexpanded states in a queue per member. It has no recovery, and the merge
that follows it leaves it out. Large log, 64 workers, single runs:

| Variant | Peak, million states a second | Seconds |
|---|---|---|
| Levels, with stealing and checkpoints | 18 | 57 |
| Slices | 27 | 57 |
| Slices, shares up to 1.8 times | | Unfinished after 60 |
| The same with a coarse key (deviation 0.25) | 44 | 60 |

Slices keep everyone busy until the fast members run out of states. The slowest then holds the whole queue, and the last third of the run waits for it: thieves cannot
help, for the reason above, and by then a move costs more than it saves. The slowest member's total work was 1.35 times the mean, and levels take 1.6 times the mean.
So slices could gain about 15% over today's levels, or more with coarse keys if moves were cheap. They would give up levels that a recovery can
rebuild and compare, and do not apply under `VIEW` or `SYMMETRY`. They were not adopted.

A recovery that never rolls back was neither built nor measured. Survivors could keep the level that they have closed, which would save one of the two
repeated levels, but the ledger has not yet checked that level's traffic when a member is lost.

## Fewer and smaller messages (set D)

The network took a fifth of a member's processor time on the producer: 9% in the tunnel, 8% in TLS and the kernel, and 3% in LZ4. Sixteen machines each ran
one case alone. At their mean rate the log takes 196 s and Neon `t3_l3` 113 s. Ten finished the producer in 188 to 299 s, and six were slower.
The rows of each pair ran alternately on 64 workers, with default options.

| Change | Log | Producer | Bytes per state: log; producer |
|---|---|---|---|
| Before | 11.1, 13.1, 13.9 | 15.7, 16.3, 18.8 | 23-31; 38-40 |
| A successor that its batch already has is dropped | 10.9, 11.0, 13.6 | 11.8, 12.4, 14.2 | 18-22; 27-38 |
| The same, ten minutes later | 12.2, 13.7, 16.9 | 14.0, 14.6, 17.1 | 19-30; 26-37 |
| Rows of ids sorted and sent as differences; the estimates of stealing corrected | 11.8, 13.0, 13.9 | 12.6, 13.3, 14.9 | 12-21; 10-21 |

The two changes of the last row were not timed separately. Sorting shrinks a row from 6-9 bytes to 2-4, before LZ4, and a batch of a few rows fivefold.

The filter drops 20 to 35% of the producer's successors, and 10 to 15% of the log's. On one machine it gains nothing: the dropped ones would have hit the cache, and it
costs 8 ns each. On the log, with 17 words a state, it took 10% of the profile. So it pauses unless its share is large enough for the width and the number of members.

The first level after a move receives nothing, so its costs made stealing seem free. The victim's time without thieves was then estimated at three times the real one,
which caused the next move: up to six in one run of the log. Costs now survive a move. With that, stealing pays from a gain of 35% instead of 60%.

| Also tried | Result |
|---|---|
| Stealing always, against never | `producer-5`: 39.4 s and 39.3 s, although its large levels took 15% less. Large log: 47.6 s and 50.0 s. |
| Dictionaries priced for a search of 8 times the size | The producer took 21 s instead of 12: members interned whole states |
| Shares up to 1.4 times the mean, with the corrected estimates | Within the noise on four cases |
| A load deviation of 0.05 | Large log: 55 and 62 s against 47 and 53, with twice the bytes |
| A deviation of 0.17 | Large log: 38 s against 51. The log and both producers were within the noise, and Neon 0.4 to 1.1 s slower. The default is now 0.15. |
| The same, with equal shares | Large log: 53 s. Log: 12.4 and 14.2 s against 10.7. |
| Direct links instead of the grid | Producer 15.4 s, log 16.8 s, in single runs |
| An ownership key between the 7 threads of one machine | Up to 10% less processor time, but mostly a longer run: 34 s against 28 on the producer |

Speeds are not constant. Two members got a third of a share for a slow start, and later needed 0.7 and 0.9 s for a level that took the others 3 to 5 s.

With all of these and link-time optimization, from the counters of every worker's kernel:

| Workers | Run | Bytes sent per state | Idle share | Time of those bytes, at 25 ns each |
|---|---|---|---|---|
| 8 | Log; producer; Neon `t3_l3` | 2.2; 1.5; 13 | 16%; 32%; 11% | 0.7 s of 26; 39; 14 |
| 64 | Log; producer; Neon `t3_l3` | 12-17; 13-16; 41-45 | 46%; 34-40%; 45-50% | 0.6 s of 9; 0.8 of 10; 0.3 of 8 |
| 64 | Large log; `producer-5` | 9-10; 17-19 | 23-31%; 8-15% | 2.5 s of 39; 4.5 of 35 |

The counters of the runs on 495 workers were lost. In their large levels the slowest member took 1.7 to 3 times the mean on the huge log, and 1.3 times on Neon, which steals.

## Giving up the key

On 495 workers the huge log was unfinished after 100 s. It lost 7.5 s to a plan without a key, whose trials had been compared with one thread instead of the fleet.
Then it moved from a good key to the whole state, and a state took 4 times as long. The estimate priced only the crossings of the whole state. It probably also took the largest of hundreds of
small counts in a sample for a hot value. With the whole state priced twice as high, and that count reduced by its deviation, three runs took 36 to 40 s. The trials' margin
was the fleet's whole speedup in those runs, and is now its square root.

## The cost of a loss

`producer-5` takes 37 to 39 s on 64 workers. Single runs, with the fault after 22 s:

| Seconds | One worker paused | A third killed |
|---|---|---|
| From the last closed level to the new epoch, with the aborted level | 3.4 | 2.6 |
| Rebuilding the lost ranges | 3.5 | 13.4 |
| The last closed level again | 2.3 | 3.8 |
| The whole run | 52 | 80 |

A recovery without rollback could save at most the first row, without its timeout, and the third: about 8% of either run. In the second run the slowest member then took
twice the mean in most levels, probably in part because an epoch forgot the members' speeds. They are now kept; that gain was not measured.

Neon `t4_l4` loses more on 495 workers: 47 s for one paused worker, and 87 s for a partitioned third, of which the rebuilding took 46 s. The cause was not measured.
Its victims must expand all their stolen chunks again, without thieves, and its late moves of shards leave gaps in the sender logs.

## Two faults without a fault

One of two runs of Neon `t4_l4` on 495 workers lost 50 of them to a lack of memory, right after a move of shards. The next level was ranked, and the stride of its
sample came from the entries in flight, of which a move leaves none. So every member received every origin of the level. That was found by reading, and not
reproduced; each member now samples 64 of its own.

A member that searched `deep_counters.m` alone was evicted as too slow every 8 s. The idle members ran random walks, whose processor time hid its own.
