# Balance under turnover

After [the first breakdown](cost-of-recovery.md), a drain every 10 s still cost the log 29 to 35%, against a target of 15%. *Log* and *Neon* are the models of that entry, on 8 workers with one core each.

## Where the time went

I expected the stop to be the cost, since a drain halts all members, and was ready to replace it by a hand-over within the epoch. The timeline refuted that. These are single runs of the log on a loaded machine, in seconds.

| | No fault | 13 drains | 15 wipes |
|---|---|---|---|
| The run | 91.6 | 136.1 | 152.5 |
| Processor time of the mean member in the pieces | 62.6 | 63.5 | 66.4 |
| That of the slowest member of each piece | 81.3 | 105.0 | 111.7 |
| Stops | | 1.8 | |
| Aborted pieces, with the detection | | | 14.1 |
| Commits and moves | 1.0 | 5.3 | 7.3 |
| Late splits and their measurements | 0.1 | 10.8 | 3.1 |

A stop and the next epoch took 0.15 s. The work hardly grew, but it was spread badly, for five reasons.

| Cause | Evidence | Change |
|---|---|---|
| A restored shard went to the holder with the shortest hash ranges | Under an ownership key one shard had up to 0.9 of a member's work. After a drain, the survivors had 427 to 1,005 thousand rows of a piece. | The inventory has the rows of each chain's last two levels. After a drain in a later run they had 515 to 532 thousand. |
| From an eighth of the memory on, shares followed the stored states instead of the work | The last third of each faulted run was uneven, and split a shard at 90% of the run, which took 10 s | That also needs the forecast to exceed a third of the memory |
| A newcomer's first small share took 0.2 s of fixed costs, and counted as a twelfth of the speed | It had 2 to 10% of a share for 27 s | A member with few rows is timed only if it is among the last to finish |
| A shard was loaded in one step, also in idle time | Commits waited up to 0.6 s for a member that had been early | A *loader* inserts 32,768 rows at a time into a second table |
| A newcomer had nothing for a whole piece | 1 s of one member for each join | Pieces are a third as long until it has shards. It now idles 0.3 to 0.5 s. |

Three smaller changes came with those.

- **A drain within the last 2.5 s of a short level waits for the first piece of the next.** At the end of a level the leaver sorted all its candidates, 0.4 to 0.5 s, and the new owners then loaded their shards while all waited, up to 0.8 s more.
  Stops fell from 0.23 s each on the loaded machine to 0.12 s on the quiet one. A join never waits.
- **Deltas follow their cost.** An eighth of the time since the last loss saved most often when the next loss was least likely. With *C* the measured time of a save and *M* the mean time between losses, the interval is now √(1.4 *CM*), and at most 5 s.
  Without faults, deltas take 1.0 to 2.1 s of each member of the log.
- **Members agree on their codec while that is cheap.** One or two of eight chose other columns, and a block in other columns is decoded through whole states. That path was a fifth of the loading in one profile.

The changes were built and timed together. Only the figures above belong to single ones, and the gain of the agreed codec was not measured.

## Loading

It costs about 90 ns a state. In a profile of a newcomer, 22% were page faults, 20% the other columns, 14% the insertion, 12% the blocks and 7% the checksum. I had hoped for a factor of three, and there is none.
So the design keeps loading off the critical path instead: members wait for a quarter of the time anyway.

**Soundness.** A loader has its own list of blocks and its own table. The shard stays cold until the last block is in, so no insertion sees the incomplete set. Emptying the shard's table, memory pressure and a failed read drop the loader, and so does
a history whose count or checksum has changed. The states that were new to its table must still add up to the shard's levels. The other changes select owners, piece lengths, codecs and the times of saves, on which no result depends.

`restore_tests.rs` replaces members of 74 random models at random rounds, with a random number of loading steps in each. The result must equal that of one thread, whose count must equal the interpreter's.
A planted loader that skips a block ends 57 of them as an internal error, and one that loses its table between two steps 54. None gives a wrong result.

## Options that were not taken

| Option | Why not |
|---|---|
| Split large shards early, while that is cheap | Built, and removed by the commit *Remove the early split of large shards*. The largest shard grew from 0.08 of a share at the start to 0.54 at the end, so it is not visible while a split is cheap. Two of four runs without faults spent 1.8 and 2.5 s on splits, with no better balance. I blamed that on this rule, but one of three runs without it spent 4.1 s, so the older rule does it too. |
| Spread each key over several shards | Each block would have several times the distinct values, and moves would separate a key's states |
| Close a restored level by one scan, without loading | It saves about half of one loading, and is repeated in every level |
| Keep the aborted piece | It is 0.6 s a loss, and needs the counters for each link that [the design](recovery-without-rollback.md#options) avoids |
| Evict a very slow member sooner | A stall of 3 s must evict nobody, and the two look alike until then. A member that sheds its shards within the epoch would need no eviction; that was not built. |

## Measurements

Four groups of 8 workers ran side by side on 32 quiet virtual cores. Each figure is one run, as a ratio to the mean run without faults of its build. All had the same count and digest.
*First* still had the early split, and *Second* is e803d39a.

| Fault | Log before | Log, first | Log, second | Neon, first | Target |
|---|---|---|---|---|---|
| None, seconds | 76 to 95 | 81.6, 86.5, 91.5, 92.9 | 82.4, 89.6, 93.9 | 90.8 | |
| A wipe every 10 s | 1.27, 1.34 | 1.07, 1.12, 1.15 | 1.14, 1.22 | 1.23 | 1.3 |
| A drain every 10 s | 1.29, 1.35 | 0.95, 1.06, 1.14 | 1.02, 1.05 | 1.10 | 1.15 |
| Power loss at 80% | 1.17, 1.32 | 0.96, 1.06 | 1.00 | | 1.15 |
| One loss at 50%; at 85% | 1.04 to 1.15 | 0.97; 1.04 | | | 1.10; 1.04 |
| Three of eight at 50% | 1.30 | 1.11 | | | 1.5 |
| A tenth of a core from 25% on | 1.16 | 1.17, 1.20 | 1.06, 1.08 | | 1.15 |
| A disk of 5 MB/s | 0.94 | | 0.97, 0.97 | | 1.15 |
| Deltas and copy threads, of the processor time without faults | | 2.5 to 4.6% | 1.7 to 3.9% | 1.9% | 6%; 3% |

The last row excludes the sorting of levels, 7 to 9%, which pieces need too, and the copies' part of the network threads, which take 2 to 3% in all. The power loss kills every node, but keeps the page cache.
The slow disk delays one worker's `pwrite` calls, and the slow worker is stopped for 90 of every 100 ms.

The runs without faults vary by 7% each way, which explains the ratios below 1. So the timelines say more. A drain took 0.3 to 0.5 s in stops, commits and moves. A wipe took 0.9 to 1.3 s in aborted and replayed pieces, and
0.3 s in further deltas. Both also lack a member for about 2 s. A power loss stopped the search for 2.0 to 2.6 s, and one timeline showed about 2 s of loading.

**A tenth of a core does not hold reliably.** Nothing between the two builds concerns it. The eviction takes about 6 s, and seven workers cost 1.11 by themselves.

128 workers as processes on those cores searched Neon in 53.4 s, and in 58.6 s with three wipes, one every 15 s. A new epoch began 0.1 to 0.2 s after a wipe, and its inventory took 0.1 s. Each member still receives the inventories of all,
an estimated 3 MB with 600 members; that was not measured.
