# Copies of chains, drains and moves

This is the cluster's half of [recovery without rollback](recovery-without-rollback.md). [Faults](../../docs/faults.md) describes the result.

## Problem

A lost shard was computed again from level 0, so a run stopped advancing once losses were closer than 0.6 times its length. With chains, another
member can have the shard on its disk. That leaves four questions: how the runs get there, who holds them, how a member leaves or joins without
aborting a round, and how the load becomes even again.

## The stream

| Option | Judgement |
|---|---|
| Connections of their own, without epochs (the design) | Each member would need the addresses of its holders, which are not its neighbors on a grid, and a second kind of failure detection. The simulation would need both too. |
| **The links and routes of the batches, with a window for each pair of owner and holder** | Copies are fenced like everything else, and the simulation carries them unchanged. A new epoch asks each holder for its checksums, and sends one partial run again. A window of 512 KiB can delay a batch by 4 ms at 1 Gbit/s. |
| The credit of the batches | A holder with a slow disk would block its neighbors' rounds. |

A checksum covers the preceding run, so two lists of checksums agree up to some index and differ from there. The owner sends from that index, and the holder cuts its chain there.
That one rule covers a stale disk, another writer's deltas and an empty holder. A failure is retried once at once, because an owner often replaces a delta that is in transit, and then after 1, 2, 4 and up to 64 new runs.

Wrong guesses:

- I first synchronized every held file every 2 s, like the owned ones. A worker has about 500 of them, and a test with 8 members spent 7,600 calls of `fdatasync` in 10 s. The owner's files
  already survive a power loss, so held copies are now left to the operating system.
- The threads that write and delete files made the simulation depend on the clock: a disk fault failed on a file that had just vanished. `Hook::WriteSynchronously` removes them there.

## Holders

The design put two holders on a ring, and estimated 1.9 times the fault-free time for a random third of 600, because some shard then loses all copies and every level is expanded again.
These are computed probabilities that a random third takes every copy of some shard.

| Design | Copies of a closed level | 24 members | 128 | 600 |
|---|---|---|---|---|
| Fixed groups of 3 | 3 | 20% | 79% | 99.9% |
| Groups of 4 | 4 | 3.9% | 31% | 84% |
| Groups of 6 | 6 | 0.1% | 2.4% | 12% |
| **Groups of 8** | 8 | 0 | 0.2% | 1.0% |
| A code with any 4 of 16 fragments | 4, besides the 3 | | | 0.4% |
| A code with any 8 of 24 | 3, besides the 3 | | | 0.4% |
| An object store | 1, besides the 3 | 0 | 0 | 0 |

Closed levels are small, and deltas are several times their size. So only two holders get the deltas, and the rest of the group gets the closed levels. A random third then costs the
replay of one level, which is at most a tenth of a run, instead of all. A code would store 6 copies instead of 8, but a restore would read 8 members and decode, where now the new owner
opens its own file. An object store needs one. Both remain options if the disk space matters: 8 copies of Neon's 6.5 bytes a state are 52. The extra holders therefore refuse runs once a quarter of their
disk limit is used. With fewer than 22 members, one copy more than a third of them is enough, and no third takes all.

The design rejected fixed groups because two members would get 50% more load. Here the two full holders of each shard are drawn from the group by a hash of the shard and the slot, so a lost
member's shards spread over 7 others. The hash does not include the owner, so a move within the group changes no other holder. Member indexes change with each epoch, so each member
keeps a *slot*, and a newcomer takes the least vacant one. The owner computes all this, and no holder is part of the shard map.

## Drains and joins

The design moved each shard of a leaving member to a holder. But a loss already does that, and repeats nothing if the copies are current and no round is aborted. So **a drain is a loss
at a commit**: the members stop once the leaver's chains are held, and the next epoch lacks it. That deleted the hand-over in the engine, the protocol and the scheduler.

- The stop needs a round of its own after the commit. Member 0 can finish a barrier while another member has not, and that one would lose the piece.
- A leaver reports that it is ready only if its chains are held already, so the others never wait for a whole chain.
- A chain that every holder refuses counts as drained. Waiting would not save it.
- I first let every join wait for a commit. In the simulation a run then had 16 workers instead of 600 after 2 s. A join that quadruples the members repeats the round faster than the old ones finish it, so it aborts it.

With cheap joins, the doubling interval between them, the ban on joins during a recovery and its exception for replacements are gone.

## Moves

The first version measured the shards in a round of its own after a piece, and moved them once all targets had caught up. With 8 workers, the replicated log of 97 million states and a wipe every 5 s, a
newcomer got no shard before the next loss: one move in 11 replacements, a member with 64% over its share, and 2.06 times the fault-free time.

Now the inventory gives a newcomer its targets by the sizes of the ranges, every commit reports the shards' sizes, and the first commit moves about half of its share. The planner prefers targets that hold the chain, and shards that are still cold.

| Attempt | Result |
|---|---|
| Move whenever a member is 10% over its share | A run without faults moved shards after about half of its pieces: the keys' shares of a level drift, and a loaded machine makes any member slow for a piece. Each move leaves a cold shard. |
| Move for an excess once it has cost as much as the move; a member is slow after three pieces | 10 moves in a run without faults, on the same loaded machine |
| Restored shards stay cold until scans have cost as much as loading them | Under turnover all shards were cold, and even the smallest levels took 0.8 to 1.2 s. |
| They are loaded when their level closes | All members wait for the newcomer. |
| **They are loaded while their owner waits at a barrier,** and a target takes only as many as fit in that time | Below |

A target counted as ready if it had the last save but one, which in a new epoch was the empty position. The members then waited for a whole chain, gave up, and excluded the newcomer. The inventory's position is now the floor.

## Measurements

These are single runs on 8 workers with one core each, before the last changes to the planner. The machine's 32 cores had a load of 50 to 250, and equal work took one to three times as long from piece
to piece. **So no ratio below shows whether a target holds.** Every run had the counts and the digest of the run without faults.

| Model | Fault | Seconds | Without faults | Losses | Epochs that replayed |
|---|---|---|---|---|---|
| Log, 305 million states | A wipe every 10 s | 287 | 146 | 28 | 12 of 52, at most two levels |
| | SIGTERM every 10 s | 240 | 146 | 24, no eviction | Only the first widening |
| Neon, 3 terms and 4 entries | A wipe every 10 s | 216 | 209 | 21 | 3 of 40, at most one level |
| Log, 97 million | Three workers at half time | 59 | 65 | 3 | At most one level |
| | Power loss on all at 80% | 68 | 65 | | At most one level |
| | A tenth of a core from 25% on | 59 | 65 | | |

The copy threads took 5.2% of the workers' CPU time on the small log and 3.7% on Neon, besides their part of the network threads' 5% and 6%. The targets of 6% and 3% are thus probably missed.
A worker writes hundreds of small files a second, and opens each for every part, so fewer shards or one file for all held runs would be the next step. The files of all workers took 3.3 and 24 bytes a state.

A thief that finds a damaged chain in its idle time drops the chunks that it steals afterwards. It reported that only in the next round, so the ledger failed first. The simulation found that in one of 100 seeds.
