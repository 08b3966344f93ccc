# Recovery without rollback, and one format for storage

This entry has the rounds, the ledger and the recovery. [Sorted runs](sorted-runs.md) has the format and the cold shards, and [Copies](copies.md) the holders, drains and moves.
[Recovery](recovery.md) describes the mechanism that it replaced. [`models/protocol.m`](../../models/protocol.m) checks the protocol.

## Problem

A loss costs up to 0.6 times the age of a run, however many machines it has. So a run stops advancing once losses are
closer than that. These are single runs of 9e36f784. *Log* is `replicated_log.m` with 305 million states, and *Neon* is the
safekeeper specification with 3 terms and 4 entries.

| Run | Without faults | With faults |
|---|---|---|
| Log, 8 workers | 60 s, 1.5 µs a state | A wipe every 30 s: stuck at 92% |
| Neon, 8 workers | 79 s, 5.7 µs a state | A wipe every 30 s: stuck at 55% |
| Neon with 4 terms, 128 machines | 430 s and the audit | A replacement about every minute: stuck at 26% |

There are three causes. Progress is kept per level, and the widest level of a night lasts 48 minutes. A lost shard is computed
again from level 0. And every epoch, even that of a join, rolls all shards back.

Storage has the same root: a state is written in three formats (segment, sender log, spilled table), none of which another member
can use as it is. At ten times the memory that moves 540 bytes a state.

## The design in brief

1. A level is expanded in **pieces** of about a second. The ledger checks each, and the shards then **commit** it.
2. After a commit, each shard appends an immutable **run** to its **chain**. The chain is the history, the checkpoint, the copy and the unit of a move.
3. Other members **hold** a copy of each chain, sent in the background.
4. After a fault, the member with the longest chain owns the shard. What it lacks is **replayed**: all members expand that
   again, and send only to the shards that lack it.
5. No survivor removes anything that was committed. Insertion is idempotent, and so is keeping the least origin.

Replay is the only recovery. With a current copy it repeats nothing, with a late copy one piece, and without a copy every piece.
Epochs, the barrier, fencing and the rule that no message is retransmitted stay as they are.

A survivor keeps all its states, but it does expand the aborted piece again: half a second on average. That is the price of a ledger
without counters per link; see [Options](#options).

## Positions

A *position* is the number of closed levels, and a fraction of the last one. The piece from fraction *a* to *b* is the rows ⌊*an*⌋ to ⌊*bn*⌋ of each shard's *n* rows,
sorted by their stored words. That order depends on no codec, so a recomputed level has the order of the lost one, and one number describes the progress of all shards.

> A shard at position *p* holds exactly the levels that closed up to *p*. Its candidates have every successor of the rows before *p*,
> unless an earlier level has it, and only successors of the last closed level.

**The first design had marks, and needed none.** A *mark* was the end of a piece with the count and checksum of its states, kept in the ledger for ever. A replay repeated the same
pieces and compared them. Each run named a digest of all marks, so that a ledger which went back after a power loss could disown it. Splits had to keep the parent's runs by reference,
or the earlier marks would have selected other rows. All of that served one check: that no task of a piece was dropped. But the owners know how many rows a piece has,
so the piece can be checked by itself, before any shard commits it. Then:

- A position depends on the problem, the strategy, the key and the shard boundaries alone. A chain may be ahead of the ledger, and is never truncated for that.
- A replay cuts its pieces for the members that it has now.
- A position names a digest of the boundaries. Under other boundaries it counts as fraction 0, and its candidates stay valid. So a split can be a plain rewrite.

The price is that a piece is checked by its count only. The checksum is compared at the end of the level: always for new pieces, and for a replay if one epoch repeats the whole level.

### The size of runs

A *level run* has a shard's closed levels, and a *delta* the candidates that are new or whose origin has decreased. This study chose their format.

These are bytes a state, on dumps of real searches. A shard is 1/128 of the hash space, as with 16 shards on each of 8 members.
Each run was one block, of at most about 75,000 rows. Only sizes were measured, by a script that is not in the repository.

| Format of a run | Log, 97 million | Neon with 3 entries, without 4.1 of origins | Log, without an ownership key |
|---|---|---|---|
| Sorted rows, XOR with the previous row | 3.3 | 3.6 | 14.7 |
| **A dictionary for each word** | **1.7** | **2.4** | 7.5 |
| The same, with a level cut in four, like deltas | 2.2 | 3.4 | 9.3 |
| Dictionaries of the codec's groups in each run, and differences of ids | 1.6 | 2.0 | 8.0 |
| The same, with dictionaries shared along the chain | 1.5 | 2.0 | 6.9 |

Two guesses were wrong. I expected that a run needs the member's dictionaries to be small, which would have tied each copy to a codec. They gain
0.2 to 0.4 bytes. And the format is not what makes a run small: the **ownership key** is, because it puts similar states into one shard. So
a single machine places its shards by a key too.

## Rounds

| Round | Each member | Then |
|---|---|---|
| `Level` | Closes the level if it has not, saves if that is due, and expands its rows of the piece. Between tasks it inserts the batches that have arrived. | The ledger adds the piece and its findings. |
| `Commit` | Inserts the rest. | If the traffic balances, the shards have the piece's end as their position. |

The ledger thus leads, and the shards follow. An epoch that ends between the two keeps the findings, and replays the piece without checks.

- **Batches are inserted during the expansion.** Before, a member inserted them while it waited, or at the start of the next level. With a commit in between, the slowest member would have inserted all of its own while the others waited.
- **A piece lasts 1 s or 100 barriers,** by the rate of the last one, and 10 s on one machine. Each thread gets at least 256 entries, since one set can cost as much as all others.
- **A level of under 50 barriers has no commit.** The next level checks its traffic, as before, so a search of short levels has no more barriers. That level is closed before the check,
  and is the only thing that an epoch undoes.
- **Saves happen at the start of a `Level` round,** after the closing. So the last piece of a level needs no delta, unless the level had 12 pieces and its closing will outlast one.
- **One member that owns everything** runs its rounds alone, but returns to the others every 2 s, so that they have its ledger.

An aborted round may have inserted states, and they stay. So no successor may be sent after a stop: a stopped canonicalizer leaves a state as it is. The start states lacked that check.
And a thread that has found a violation sends nothing more, so the new pieces of such a level are never committed.

The ledger cannot check the open level of a restored shard, since two correct chains may hold different candidates. The shard does that itself, by the [tallies of its deltas](../bugs/engine/delta-tallies.md). As before, nothing checks that an insertion keeps a new state.

## Recovery

1. The longest ledger of the greatest strategy wins.
2. Each ledger names its *sharding*, which is the key and the boundaries, and for five saves also the previous one. The one whose shortest chain is longest wins. So a loss during or just after a rewrite costs seconds.
3. Each shard stays with its owner, or goes to the holder with the least load among those that add nothing to the replay. A shard without a chain goes to the member furthest below its share. A loss never changes a boundary.
4. The search goes on at the least position of a shard, or at the ledger's if that is less.

The agreed ids, the rate and the decision to steal pass through the inventory too. Without them, each epoch sent whole states until its next sample, and began with pieces of 2.5 s.
My first merge of them let two different agreements of one generation tie. Members merge in different orders, so they disagreed on ids; seed 194 of the protocol's simulation ended with "malformed states".

## The other phases

| Phase | What a fault costs |
|---|---|
| The flat digest | Nothing. The pieces compute it, so it is stolen like the expansion. The terms of dictionary entries, which the audit tabulated once, are now in a cache of each thread. |
| The audit | Its scan, which only hashes keys. |
| The counterexample | A piece of `FindPredecessor`. The ledger has the path and the least predecessor so far. |
| Ranking | After a loss, the level is ranked again, but its pieces are kept. After a join or a move, the new owners fetch the ranks from the old ones. |
| Sets | A piece, or the closure of the shards that were lost or unfinished. Their audit starts again. |
| Liveness | The graph and the running property, as before. |

**Ranking.** I expected a new ranking to take 5% of a level. For Neon it took 1.2 to 2 s of a 10 s level, on a loaded machine. Under a wipe every 10 s, one level was ranked nine times: after each loss, each join and each
move. Hence the fetch. A level with several slices was worse: each piece would have read it once for each slice, so at first it stayed one piece. Now its ranks are stored by *cell*, a fraction of the rows, and a piece loads only its cells.
Such a level is still ranked again after a join or a move.

Ranks in the chains would remove the rest. They need a third kind of run, and a position between closed and ranked. That matters once a member's part of a level takes longer to rank than the time between two losses: at about 40 million states, for a loss a minute.

## Measurements

These are single runs on a machine with two to four times more runnable threads than cores. So only the processor times say much, and no ratio of wall times is given.
Clusters had 8 workers with one thread each. Every finished run had the count and the digest of the earlier version.

| Run | Sender logs (27d6f7c7) | Chains |
|---|---|---|
| The log with 97 million states, one machine, 8 threads | 160 s of processor time | 145 s |
| The same on a cluster, with copies | 172 s | 199 s, of which the copy threads took 5% |
| Neon on a cluster | 691 s, with an audit of about a sixth | 669 s, with faster canonical forms too; the audit took 0.4 of 142 s |
| Neon, a wipe every 10 s | Stuck at 55% with one every 30 s | Finished after 23 wipes, in 1,038 s of processor time, before ranks were fetched |
| The log with 305 million, a wipe every 20 s, 640 MiB of memory and 800 MiB of disk | Stuck at 52% without those limits | Finished after 8 wipes |

A new epoch resumed about 0.4 s after a wipe.

- **The order of a piece did not hurt the TLA+ tables.** I feared that it would, since a whole level on one machine is expanded in the order of generation. On `Outbox.tla` with 4 workers and 3 updates, pieces of 0.3 s had expanded
  72 million states after a minute. Whole levels had closed 48 million, and not the next 24. Sorted states under an ownership key are neighbors too.
- **Decoding blocks for each piece was a mistake.** A piece had 8,000 rows of a shard, and a block 32,000, so each was decoded four times: about a tenth of the time.
- **16 shards a member instead of 64** took 233 s of processor time against 235 s, so they stay.

## Options

| Option | Why not |
|---|---|
| Faster rebuilding alone | A prototype cut it from 14 s to 2 to 4 s, and still did not finish under a loss every 15 s. Repeated levels and the audit stalled it. |
| Resend from sender logs, with counters for each link and statistics for each shard | It saves half a second a loss. But successors within a member are not logged, a lost member also loses what it forwarded on the grid, and a thief's findings must return to the shard. 600 members have 360,000 pairs to reconcile. Add it only if that half second decides a target. |
| Copy only closed levels | The lost open level needs the whole level expanded again: up to 48 minutes on all members. |
| Copy within the barrier | Simpler to reason about, but one slow disk would set the speed of all. |
| A cursor for each shard, and rounds that end by the clock | No imbalance, but each position needs 9,600 cursors. |
| Pieces by hash | They need no order, but cut a run into up to 3,000 sorted parts, which costs up to 11 bits a state. |
| Runs sorted by the codec's ids | A recomputed run would have another order, so a position would select other states. It saves under half a byte. |
| Erasure codes; an object store | Either would survive a random third of 600. A code needs about 30 members for each stripe, and reads many of them to restore. An object store fits as one more holder, and is the next step if that case matters. |

## What the model shows

It has 2 shards and a graph of 7 states in 3 levels, with a back edge and a state whose least origin arrives second. Pieces have any length. A fault is
a failed link, a lost worker that keeps any prefix of its chains, a corrupt run, a ledger that goes back, or a planted bug: a dropped batch, or a stolen task that is dropped or
counted twice. A change is a join or a move, and a drain is its moves.

| Workers | Shards with copies | Faults, changes | States | Checked |
|---|---|---|---|---|
| 2 | 1 | 1, 1 | 434,850 | Everything, in CI |
| 2 | 1 | 2, 0 | 2,771,563 | Everything, in CI |

The version with marks was also checked with 3 workers, and with 3 faults and 2 changes, in up to 126 million states.

The simplest draft of each rule below is wrong. I suspected each while writing the model, and made it a constant; the model then gave these schedules.

| Draft | Counterexample | Steps |
|---|---|---|
| A delta holds the states that were new in its piece (`WRITE_ABORTED_INSERTS`) | An aborted round inserts a state. The repeated piece finds it present, so no delta has it. The shard moves, and the run is **verified without it**. | 43 |
| A delta holds only new states (`WRITE_LOWER_ORIGINS`) | A later piece lowers an origin. A holder that becomes the owner closes the level with the greater one. All counts agree, so the ledger is silent. | 47 |
| Write a run as soon as the batches have arrived (`WRITE_AFTER_COMMIT`) | A task is dropped, the run is written, and the epoch ends before the check. The repeated piece balances, but skips the shard that claims to have it: **verified without a state**. | 31 |
| Deltas with adjacent positions form a chain (`CHAIN_DELTAS`) | An aborted piece is repeated as two shorter ones, so the first delta has a state of the second. Another owner writes the first delta again, without it. A holder appends the old second delta: **verified without a state**. | 59 |
| A replay needs no count of its own (`CHECK_REPLAYS`) | It drops a task, and the shard commits the piece: **verified without a state**. | 37 |
| The sum of a level suffices for new pieces (`CHECK_NEW_PIECES`) | A task is dropped, the shards commit, and the ledger goes back before the sum: **verified without a state**. | 43 |
| An owner keeps its table after a corrupt run (`DISCARD_TABLE`) | Candidates of level 2 enter the rebuilt level 1, and the ledger fails falsely. | 39 |

`models/protocols.toml` has all 20 defects. `crates/engine/tests/members/piece_tests.rs` plants seven in the engine, as hooks, and drops or doubles a batch or a task.

One violation was not expected. With two planted bugs, a task that is counted twice and then dropped balances every equation. The ledger adds up what members say
that they have expanded, so it cannot see that, today either. The model allows one bug in a run.

The model omits the barrier, which `models/epochs.m` has, short levels without a commit, splits, and the phases after the audit.
