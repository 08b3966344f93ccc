# What recovery costs, with and without faults

[Recovery without rollback](recovery-without-rollback.md) missed several of its targets [on a quiet machine](faults-on-a-quiet-machine.md). This entry breaks those costs into parts. *Log* and *Neon* are
the models of that entry, on 8 workers with one core each.

[Balance under turnover](balance-under-turnover.md) continues it, and replaces the interval of the deltas.

## Where the time went

The `timeline` log has each member's processor time in each round, which a loaded machine distorts far less than wall time. Profiles with call graphs gave the shares.

| Part | Log | Grows with |
|---|---|---|
| Encoding deltas | 7.6% of the processor time | The number of blocks: each sorts and compresses its own values |
| Sorting the closed levels | 2.8% | The states |
| The copy threads | 4.3%, of which 60% in system calls | The number of runs |
| The slowest member of a piece | 70.3 s, against a mean of 58.3 s | See [Shares](#shares) |
| Detection of a crash and the next epoch | 0.07 s | |
| The aborted piece | 0.65 s on average | |
| Loading a restored shard | 120 ns a state. Pieces that had to load their shards took up to 2.7 s instead of 0.5 s. | The age of the run |
| Ranking the level again (Neon) | 12 to 20% of a level, in one of four or five levels | The width of the level |

## Deltas

A delta after every piece is insurance whose premium was 12% of a run. If a save costs *C*, losses are *M* apart and a replay takes half the time of the original, the best interval is about 2√(*CM*). With *C* = 0.08 s that is
1.8 s for a loss every 10 s, and 4.4 s for one a minute.

| Option | Judgement |
|---|---|
| No deltas until the first loss | The least expected time, but that loss repeats a quarter of a level: 12 minutes of a night. |
| A fixed interval of 3 s | A replay of TLA+ takes nearly as long as the original, so Neon would lose 14% instead of 8% under a loss every 10 s (computed). |
| **An eighth of the time since the last loss, and at most 3 s** | Chosen. A drain is no loss, since it saves on demand. The last piece of a level gets no delta unless losses are frequent. |

A warm shard also writes its deltas in blocks of the full length. The short ones help only the merge of a cold shard, which adapts to either. None of this affects a result: a chain promises only its position.

## Loading a shard

The closed levels went through the open level of a visited set that began empty, so each state was packed, unpacked and copied about three times as the set grew. Now the set has its final size, and the states go straight into it.
The check stays: the states that were *new* to the set must have the count and the checksum of the shard's levels, so a missing, repeated or altered state is an internal error.

**Large shards stayed cold for ever.** A shard became warm only if its visited set fitted an *equal* share of the memory. Shards under an ownership key differ widely, so the large ones were merged from disk in every later level, with 2 of 16 GiB in use. That showed as a first
piece of 2 to 3 s in each level after a restore, and I first took it for late loading. The share is now in proportion to the shard's states.

A newcomer's first targets also ignored which shards were still cold. So it loaded warm ones while the survivors loaded the restored ones. The inventory now says which are warm.

## Ranks

Two things lost them. An aborted round dropped the ranks on every survivor, because an early return skipped the statement that put them back. And the lost member's ranks had no copy.

| Option | Judgement |
|---|---|
| Ranks in the chains | They need a third kind of run, and a position between closed and ranked. |
| The members that sort a range keep it | No further traffic, but the lost member's own range is missing, and the ranges name members of an earlier epoch. |
| **One more round, in which each member sends its origins and ranks to another** | About 6 bytes a state. The existing fetch then finds them through the inventory. |

The backup is made once for a level. A member keeps every rank that it has ever had in that level, so after a loss or a move the ranks of a shard are usually on two members again. If both are lost, the level is ranked anew.

**Soundness.** A rank is a function of the model and the level alone, so it is the same wherever and whenever it was computed. A member claims a shard only once it has the ranks of all its states, and a claim names the
level and the chain, whose id covers the strategy and the key. Ranks are only added within a level, so an abort invalidates no claim. An origin without a rank is an internal error. `a_loss_within_a_ranked_level_fetches_the_ranks_from_their_backup` asserts
that the fetch happens, and catches a planted backup with wrong ranks. Of 24 random models with a view, 15 lose a member within a ranked level, and all 15 show that planted fault.

## Shares

I expected the noise of single pieces to cause the waiting, and sketched members that run ahead into the next piece. The timeline refuted that. Summed over the run, the slowest member of each *piece* took 70.3 s, that of each *level* 68.1 s, the slowest
of the *run* 64.4 s, and the mean 58.3 s. So running ahead could gain 3%. The drift of the keys' shares costs 5%, and members that are slower throughout 9%.

The planner treated every member above 65% of the median speed as equally fast. Now each has a smoothed estimate of its speed. It also measures how long loading takes, discounts an excess that thieves absorb, and drops a plan that does not relieve the slowest member.

My first version gave each member a share in proportion to that estimate. On virtual cores, whose speed depends on what their sibling does, that followed the noise: under a wipe every 10 s, 67 rounds of moves for 103 pieces, and no less waiting without faults (the slowest
member of a piece still took 1.24 to 1.28 times the mean). Each move also made *all* members write a delta. Three changes followed. A member within 12% of the median has a full share. A series of moves gets no new targets until the excess has again cost as much as they will. And a move or a stop saves only the shards that move or leave.

## Large clusters

With 128 workers as processes, the only cost of an epoch that grew with the members and was large were the agreed parts: 620 KB for Neon, and up to 2.6 MB. Each member sent them to its 22 neighbors in every inventory, and decoded and encoded each copy that it got.
The inventory now has their digest, and one further round sends them to the members that lack them, each from another sender. The receiver checks the digest.

## The audit

Every epoch repeated the whole audit, which on sets also counts the orbits and the firings. A member now keeps the result of each finished task, and each further attempt cuts the rest into four times as many tasks. So the first attempt still shares work among the shards of a task,
and the audit ends under any rate of faults that lets one shard be audited.

**Soundness.** A result is reused only while the member owns the same shard objects at the same positions, and all are dropped after a failed read. The parts are disjoint, since only shards without one are audited. The ledger still compares their sum with the levels.
`restore_tests.rs` loses a member after the audit of 74 random models. A planted member that skips its restored shards fails the ledger in 38.

## Measurements

The method is that of [the earlier figures](faults-on-a-quiet-machine.md): 32 quiet virtual cores, four groups of 8 workers side by side, and each fault after a run without faults in its group. Each figure is one run, and every finished run had the count and the digest of the run without faults.
*First* has the sparse deltas, the faster loading, the backup of ranks and shares in proportion to speed. *Second* adds the partial saves, the bounded series of moves, the small inventory and the cold-first targets. Neither has the fix for large shards.
Other changes made the runs faster between the columns, so only the ratios compare.

| Fault | Before | First | Second | Target |
|---|---|---|---|---|
| Log without faults, seconds | 82 to 103 | 83 to 94 | 76 to 95 | |
| A wipe every 10 s | 1.35, 1.51, 1.63 | 1.52 | 1.27, 1.34 | 1.3 |
| A drain every 10 s | 1.27 | 1.38 | 1.29, 1.35 | 1.15 |
| One loss | 1.04 to 1.15 at 50% | 1.09 at 25% | 1.14 at 85% | 1.13 at 25%, 1.05 at 85% |
| Three of eight at 50% | 1.24, 1.31 | | 1.30 | 1.5 |
| Power loss at 80% | 1.05, 1.18, 1.22 | 1.17 | 1.32 | 1.15 |
| A tenth of a core from 25% on | 1.14, 1.22, 1.27 | 1.25 | 1.16 | 1.15 |
| A disk of 5 MB/s | | 1.15 | 0.94 | 1.15 |
| Neon without faults, seconds | 110 to 119 | 99, 113 | 78 to 86 | |
| A wipe every 10 s | 1.07, 1.20, 1.21 | | 1.32 | 1.3 |
| A drain every 10 s | | 1.24 | 0.96 | 1.15 |
| One loss at 50% | | | 1.09 | About 1.11 |

The ratios below 1 show the noise: groups that finish early leave the others faster cores. By itself, saving only what moves cut the rounds of moves and stops in the log's drains from 13.6 s to 3.0 and 5.1 s. Without faults, the copy threads took 1.2 to 2.0% of the log's processor time in the
second column, and 1.7 to 2.5% of Neon's. The audit took 0.5 to 1.2% of a run, and up to 2.2% under faults.

128 workers as processes on those 32 cores searched Neon in 53 s, and in 82 s with a wipe about every 11 s (*First*). No run on separate machines has been made.

**Why the run without faults varies.** Two causes showed. Equal work took a member between 0.45 and 0.98 s of *processor* time in the same piece, and the order of the members changed within seconds. That is probably the virtual cores sharing physical ones; no move can follow it, and stealing costs this model more than it saves. So the slowest
member of a piece takes 1.2 to 1.3 times the mean. And a late change of the key or a split, which depends on a sample, took between 0 and 6 s.

**What remains under turnover.** The survivors repeat the aborted piece, which is 7% at a loss every 10 s. A replacement has no shards for its first piece, and needs about three more to load its share.
