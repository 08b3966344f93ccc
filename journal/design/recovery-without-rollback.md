# Recovery without rollback, and one format for storage

**Nothing here is built.** [Recovery](recovery.md) describes today's code. The protocol is checked in
[`models/protocol.m`](../../models/protocol.m), and the format's size is measured on real states. Sections that the model does not
cover say so. Every time under [Targets](#targets) is an estimate.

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

1. A level is expanded in **pieces** of about a second. Each piece is a round, which the ledger **commits** or the epoch aborts.
2. After a commit, each shard appends an immutable **run** to its **chain**. The chain is the history, the checkpoint, the copy and the unit of a move.
3. Two other members **hold** a copy of each chain, sent in the background.
4. After a fault, the member with the longest chain owns the shard. The pieces that it lacks are **replayed**: all members expand them
   again, and send only to the shards that lack them.
5. No survivor removes anything. Insertion is idempotent, and so is keeping the least origin.

Replay is the only recovery. With a current copy it repeats nothing, with a late copy one piece, and without a copy every piece.
Epochs, the barrier, fencing and the rule that no message is retransmitted stay as they are.

A survivor keeps all its states, but it does expand the aborted piece again: half a second on average. That is the price of a ledger
without counters per link; see [Options](#options).

## Data

```rust
/// A point of the search. Positions are totally ordered.
struct Position { level: u32, phase: Phase /* Rank, Expand or Close */, fraction: u32 /* of 2^32 */ }

/// One committed piece. The ledger keeps all marks: about 80 bytes a second.
struct Mark { end: Position, expanded: Tally, digest: u64 /* of the layout and all marks so far */ }

struct RunHeader {
    kind: RunKind,       // Levels, Delta or Ranks
    range: Range<u64>,   // of placement hashes
    end: Position,
    mark_digest: u64,    // of the mark at `end`
    previous: u64,       // the checksum of the preceding run's header
    sections: Vec<(u32, Tally, Vec<BlockHeader>)>, // per level; a block has its first row, row count, length and checksum
}

struct Shard { range: Range<u64>, owner: u32, holders: [Option<u32>; 2], position: Position }
```

**The order of a level** is that of the stored words of its states, compared from the first word, without payloads and origins. It does not depend on a codec, so a
recomputed run has the order of the lost one. The piece from fraction *a* to *b* is the rows ⌊*an*⌋ to ⌊*bn*⌋ of each shard's *n* rows.
So one number describes the progress of all shards.

**A level run** holds a shard's states of one closed level, with their payloads and origins. Levels that close between two commits share a run.

**A delta** holds the candidates of the open level that the owner has not written yet, or whose origin has decreased since. Deltas may overlap,
and may hold states of earlier levels. Closing the level merges them with the table and subtracts the earlier levels. The level run then replaces them.

**A chain** is two append-only files: `levels`, and `deltas` for the open level. Its *position* is the end of its last run that follows from
`previous` and whose `mark_digest` the ledger has. The invariant is:

> A chain at position *p* holds exactly the levels that closed up to *p*. Its deltas hold every successor of the states before *p* in the
> open level, unless an earlier level has it, and only successors of that level.

**A block** has up to 65,536 rows, and needs nothing else to be decoded. For each word it has the sorted list of its values and each row's index in it.
Both are split into byte planes and compressed with zstd at level 1: the list after an XOR with the previous value, and the indexes with
or without that, whichever is smaller.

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
**a single machine must place its shards by a key too**, which today it does not.

## A piece

| Step | Each member | The report |
|---|---|---|
| `Expand { from, to }` | Expands its rows of the piece. Thieves take blocks. Successors go to the shards whose position is below `to`. | Sent, expanded, findings |
| `Commit` | Inserts what has arrived. At the end of a level it merges the next level, but does not write it. | Received; the next level's tally |
| Afterwards | Writes a run for each shard that lacked the piece, on a background thread, and sends it to the holders. | |

`Search` sizes a piece from the last one's rate, to last 1 s or 100 barriers, whichever is longer. A barrier is estimated at 2 ms plus 40 µs a member,
so a piece takes 1 s up to 200 members and 2.6 s on 600.

A level that is shorter than a piece keeps today's single round, whose report checks the round before. A `Commit` round follows once a second.
If an epoch ends after a shard has merged a level that the ledger has not checked, that level becomes candidates again. The model commits at
every level's end, so it does not cover this overlap.

### The ledger

An aborted round contributes nothing: its counters and findings are dropped with it. The counters count messages, not new states, so a batch that is sent
again is counted once by each side in its own round. A commit needs:

| | Equation | Catches |
|---|---|---|
| 1 | In every piece, new or replayed: received = sent, by count and checksum | A dropped, doubled or altered batch |
| 2 | In a replayed piece: expanded = the mark's `expanded` | A dropped or doubled task of a replay |
| 3 | At the end of a level: the sum of its marks = the level's tally | A dropped or doubled task of a new piece |
| 4 | At the end of a replayed level: the tallies of the rebuilt and the kept runs add up to the recorded level | A wrong rebuild |
| 5 | In the audit: the distinct states of all level runs = the sum of the levels | A state in two levels, or a changed run |
| 6 | The last level has no successors, holds a violation, or is at the depth bound | An early end |

Only a new piece adds a mark, statistics, covers and violations. A violation still ends the search at the end of its level, so the least one is found.

The ledger cannot check the open level of a restored shard, since two correct chains may hold different candidates. That rests on the chain:
a run is written only after its commit, names its predecessor, and has a checksum for each block. The header's tally is accumulated while inserting, and
a reader compares it with the rows that it decodes, so a state that the writer omits is found too. As today, nothing checks that an insertion keeps a new state.

## Recovery

Every epoch starts with the inventory. Members report their ledger and the position of each chain on their disk, owned or not.

1. The longest ledger of the greatest strategy wins, as today. A chain counts up to its last run that this ledger knows.
2. Each shard goes to the member with the longest chain. Its owner wins a tie, and then the member with the least load. A shard without a chain gets position 0.
3. An owner keeps its table only if it has owned the shard without interruption, and its chain has not been truncated.
4. Members replay the marks from the least position of a shard to the ledger's, and go on.

Step 2 transfers nothing, since the new owner has the files. It does not load them either. The shard is *cold*: its table holds only new candidates, and
closing a level scans its runs, as under [memory pressure](#memory-and-disk). If memory allows, idle time inserts the runs into the table.

| Event | What happens |
|---|---|
| A link fails | The piece is repeated. |
| A worker is lost | Also, each of its shards goes to a holder. A piece that had not been copied is replayed. New holders are filled in the background. |
| All copies of a shard are lost | Every piece is replayed for it. Each replayed piece is committed and copied, so a further loss keeps that progress. |
| A worker returns with its disk, even an old one | Its chains compete in step 2. The others make it a holder that needs only the rest. |
| A block fails its checksum | The chain is truncated before that run. For an owner, that aborts the round, and an inventory follows. |
| A worker joins | The leader asks the epoch to stop after its next commit. The newcomer becomes a holder, and then shards move. |
| A shard moves | At a commit, once the target has its last run. The round waits for that one delta; everything else was copied before. |
| A drain, on SIGTERM | Each shard moves to a holder, and the epoch stops at that commit. If the notice expires first, it is a loss. |
| A slow worker | Thieves expand its rows. Its shards move away by today's rule for speeds, which is now cheap to follow. |

### What is durable when

| Data | Survives the loss of its member | Survives a power loss on all |
|---|---|---|
| Inserts of the running piece | No | No |
| A committed piece | Once a holder has its run: a fraction of a second after the commit | After the next `fsync`, every 2 s, on the owner or a holder |
| Marks, findings, the shard map | At the commit, since every member has the ledger | With the same `fsync`, in each member's manifest |
| Level tallies | As today, also in the replicated log | Likewise |

No round waits for a copy or an `fsync`. All of this can be recomputed, so a full disk drops the held copies first, and never ends a run for their sake.

### Messages

| Message | From, to | Content |
|---|---|---|
| `ChainState` | Holder, owner | The shard, and the checksum and position of its last run. It opens a stream, and acknowledges runs. |
| `ChainData` | Owner, holder | The shard, a file, an offset and bytes. A holder checks `previous` and the checksums. Another writer's deltas go to a new file, which replaces the old one once it is longer. |
| `StopAfterCommit` | Leader, member | Sets a flag in the next report, like today's `leaving_members`. |
| `Stopped` | Member 0, leader | The epoch has ended at a commit. |
| `Draining` | Worker, leader | It has received SIGTERM. |

Copies use their own connections and credit, outside the barrier. They need no epoch: the model lets any worker send any run at any time.

### Holders

The holders of a shard of member *i* are *i* + *d* and *i* + 2*d* on a ring of the members, with *d* from 1 to clamp(*N* / 16, 1, 8). A newcomer takes
the ring index of a lost member, and existing holders are kept, so a change moves few copies.

| Placement on 600 members | Sets of three that lose a shard | A burst of 10 losses hits one | Extra load after one loss |
|---|---|---|---|
| Fixed groups of three | 200 | 0.07% | 50% on two members |
| **The ring, *d* up to 8** | 4,800 | 1.6% | About 8% on 12 members |
| Random for each of 16 shards a member | 9,600 | 3.2% | 6% on 16 members |

The slowest member sets the speed of a piece, which rules out fixed groups. If nodes name a zone, the three should be in different zones.

## Memory and disk

The model covers cold shards. It does not cover the rest of this section.

A shard's table holds the open level and the levels from some `first_warm_level` on. That is 0 while memory lasts. Under pressure the shard drops its
closed levels, and then its written candidates too. Nothing is written for that, since the chain has them. So spilled tables and partitions go.

Closing a level is then a merge of sorted streams: the table and the deltas, less the cold levels. It needs one block of each. More than 16 deltas are merged in
tiers, and the cold levels into *summaries* of doubling size, which hold only keys. Both are local caches: the chain stays as it is. All levels of the log in one run
took 0.5 to 0.7 bytes a state, and scanning one 11 to 23 ns a state, with ids of one codec. Comparing blocks with different dictionaries will cost more.

A member's merges can last over a minute in the widest level. Within the last piece's commit they would be aborted with it, and never finish under a loss a
minute. So a level whose merge exceeds a piece commits its last piece with a delta, and then has a `Close` phase. That merges only committed data, so a finished shard
survives an epoch, and a holder without the level run merges its deltas instead of causing a replay. A shard splits when its merge would take over 5 s. A member starts with 16 shards, or 8 for each thread if that is more.

**A split** happens at the start of a level, and the ledger records that level with the new boundary. Both chains begin with the parent's runs, by reference. The first child expands
those in a replay, so the marks of earlier levels stay valid. Shards never merge, and a loss never splits one.

**A new ownership key** rewrites every chain, by today's `Transfer` and `Install`. It is allowed only in the first minute. It starts a new layout, with one mark for each closed level, and
the old chains stay until it is committed.

A deep search with small levels cannot scan its runs for each level. It keeps `archive.rs`, whose index then points into blocks.

## The other phases

Only the audit is in the model, as one step.

| Phase | Its piece | What is kept |
|---|---|---|
| Ranking | A range of origins, in today's three rounds | A `Ranks` run in each chain. The mark counts the origins, which gives the next piece its first rank. A replay needs the origins of all shards, and answers only those that lack them. |
| Audit | The shards that finish within a piece's time | Their tallies, in the ledger. The scan is a merge that requires increasing keys. The digest moves to the findings of a piece, where the states are decoded anyway. |
| Counterexample | A fraction of the level that `FindPredecessor` expands | The path and the least predecessor so far, in the ledger |
| Sets | A fraction of the cores, in their order | A row is a core with its set, and a block has the nodes of its sets. A delta has the cores whose set has grown; union is idempotent too. One huge core stays one piece. |
| Liveness | A fraction of the states for `Link`; then a round | A register is a bitmap over the rows of the level runs, written as a run when an operation ends and every 10 s within one. |

A liveness fixpoint only removes states, so an older bitmap of a lost shard is a valid start beside the newer ones of survivors. Its neighbors send their
replicas again, and its edges are recomputed. That is an outline: **model it before building it**, together with the streaming of the graph.

## Files

Paths are under `crates/engine/src`, unless they name a crate.

| Change | Files |
|---|---|
| New | In `flat`: `block.rs`, `merge.rs`. Here: `store/chain.rs`, `store/copies.rs`, `search/position.rs`, `search/holders.rs`. In `protocol`: `worker/copies.rs`. |
| Deleted | `store/sender_log.rs`, `store/history.rs`, `store/chunk_index.rs`, `store/partitions.rs`, `work/chunk_stream.rs`, `work/persistence.rs`; `Shard::roll_back`, `restore_levels`, `remove_entries`, `discard_open_level`, `encode_table` and `decode_table` |
| Rewritten | `store/shard.rs`, `store/checkpoint.rs` (only the manifest), `search/placement.rs`, `recover_shards` in `search/mod.rs`, `work/level.rs`, `work/owned_shards.rs` |
| Extended | `search/{step,ledger,report,balance}.rs`, `work/{ranking,audit,stealing}.rs`. In `protocol`: `message.rs`, `scheduler/{run,resizing}.rs`. |
| Simpler | `scheduler/{forecast,stragglers}.rs` in `protocol`: a join or an eviction costs a piece, not levels |
| Unchanged | The barrier, router, grid and links; the ledger's entries in the replicated log |

## Order of work

A to D are independent. Agree on `Position`, `Mark` and `RunHeader` first.

| Part | Work | Needs | Done when |
|---|---|---|---|
| A | Blocks and merges | | The sizes above; at most 100 ns a state to sort and write, and 30 to scan; a fuzz target |
| B | Chains, the manifest and the copy stream, on opaque runs | | Damage at any offset gives a shorter chain; deltas of two writers never mix |
| C | Positions, marks and replay in `Search`, with the synthetic engine of the protocol's simulation | | Each defect of the model is planted there and caught |
| D | `StopAfterCommit`, drains, holders, shorter detection | | A join and a drain abort no round in the simulation |
| E | Shards on chains; an ownership key on one machine; the deletions | A, B, C | The engine's test with a loss in each round passes, and a run without faults is no slower |
| F | Moves and splits | D, E | The local targets for faults |
| G | Cold shards under pressure, and summaries | E | The targets for memory |
| H | Ranking, the audit, the counterexample, sets | E | Neon finishes under a wipe every 10 s |
| I | Liveness | E, and its model | |

Start with A, because its time is the least certain number. One more risk belongs to E: a single machine expands in the order of generation
(`work/frontier.rs`), which its caches like. A piece is in sorted order. Measure that, and keep frontiers for levels that are shorter than a piece.

## Targets

A loss repeats half a piece on average, and a whole one more if the last run was not copied yet: 0.7 s on average and 2 s at worst. The inventory adds
about 0.2 s. A closed connection was detected in 0.06 to 0.11 s, and a pause in 3.4 s.

| Case | Target | Estimate | Basis |
|---|---|---|---|
| Cost of copies | 6% in Murphi, 3% in TLA+ | 2%; 2% | Twice a delta and a level run is 8 bytes a state, or 28 for Neon, at an assumed 4 ns a byte. At a pessimistic 25 ns it is **13%**: measure that in part B. Sending deltas to one holder would save a quarter. |
| Writing runs | No slower than today | 160 ns a state | Two writes at the 80 ns measured for sorted ids. Segments take 270 ns, and the sender log 5% to 8%. |
| One loss | Detection, 2 s, and its share | Detection, 1 to 2.2 s, and its share | Above |
| A wipe every 10 s, 8 workers | 1.3 | 1.25 | 0.9 s repeated, an eighth missing for 3 s, and 0.7 s for two overloaded holders with cold shards |
| A drain every 10 s | 1.15 | 1.12 | The same without the repetition |
| A random third of 8 workers, at half time | 1.5 | 1.2 to 1.3 | Two losses leave a copy. Of the sets of three, 8 in 56 do not: about 1.9. |
| A random third of 600 | 1.5 | **About 1.9: missed** | About 180 sets of holders are lost, so everything is replayed. A third that is one zone gives 1.25. |
| Power loss at 80% | 1.15 | 1.13 | 3 s to start, 2 s unsynced, and 3 s for cold shards, in 60 s |
| A worker with a tenth of a core | 1.15 | 1.15 to 1.2 | The missing capacity alone is 1.13. |
| 128 machines, a replacement every 60 s; 15 s | 1.1; 1.3 | 1.03; 1.13 | 1.7 s each, if the connection closes |
| The same, if the machine vanishes silently | | 1.09; **1.53: missed** | 3.5 s more. It needs detection within 1.7 s, which is affordable once a false eviction costs a piece. |
| Disk space without copies | 3; 10 bytes a state | 2.4; 8.2 | Measured runs of 1.7 and 6.5, and a summary |
| Disk traffic at ten times the memory | 30 bytes a state | 25 to 45 for the log | 15 scans of 0.7, a level run written and read, and 2.2 twice for each candidate; a state has 6.7, or an assumed 2.5 after the table |
| Rate then | 70% | 70% to 80% | 0.3 to 0.5 µs on 1.5 |
| The audit | 3% | 1% for the scan | The digest of orbits, a sixth of Neon's time, keeps its progress but gets **no cheaper** here. |

## Options

| Option | Why not |
|---|---|
| Faster rebuilding alone | A prototype cut it from 14 s to 2 to 4 s, and still did not finish under a loss every 15 s. Repeated levels and the audit stalled it. |
| Resend from sender logs, with counters for each link and statistics for each shard | It saves half a second a loss. But successors within a member are not logged, a lost member also loses what it forwarded on the grid, and a thief's findings must return to the shard. 600 members have 360,000 pairs to reconcile. Add it only if that half second decides a target. |
| Copy only closed levels | The lost open level needs the whole level expanded again: up to 48 minutes on all members. |
| Copy within the barrier | Simpler to reason about, but one slow disk would set the speed of all. |
| A cursor for each shard, and rounds that end by the clock | No imbalance, but each mark needs 9,600 cursors. |
| Pieces by hash | They need no order, but cut a run into up to 3,000 sorted parts, which costs up to 11 bits a state. |
| Runs sorted by the codec's ids | A recomputed run would have another order, so a position would select other states. It saves under half a byte. |
| Erasure codes; an object store | Either would survive a random third of 600. A code needs about 30 members for each stripe, and reads many of them to restore. An object store fits as one more holder, and is the next step if that case matters. |

## What the model shows

It has 2 shards and a graph of 7 states in 3 levels, with a back edge and a state whose least origin arrives second. Pieces have any length. A fault is
a failed link, a lost worker that keeps any prefix of its chains, a corrupt run, or a planted bug: a dropped batch, or a stolen task that is dropped or
counted twice. A change is a join or a move, and a drain is its moves.

| Workers | Shards with copies | Faults, changes | States | Checked |
|---|---|---|---|---|
| 2 | 1 | 1, 1 | 326,023 | Everything, in CI |
| 2 | 1 | 2, 0 | 1,374,764 | Everything, in CI |
| 2 | 2 | 2, 1 | 11,550,132 | Everything |
| 3 | 1 | 1, 1 | 3,057,666 | Everything |
| 3 | 1 | 2, 1 | 51,987,652 | Safety |
| 2 | 2 | 3, 2 | 126,018,590 | Safety |

Rumur gives the same count for the first row, and the same property and length for each defect that needs one fault.
It has no `leadsto`, so only fleetcheck checks that the search ends.

The simplest draft of each rule below is wrong. I suspected each while writing the model, and made it a constant; the model then gave these schedules.

| Draft | Counterexample | Steps |
|---|---|---|
| A delta holds the states that were new in its piece (`WRITE_ABORTED_INSERTS`) | An aborted round inserts a state. The repeated piece finds it present, so no delta has it. The shard moves, and the run is **verified without it**. | 39 |
| A delta holds only new states (`WRITE_LOWER_ORIGINS`) | A later piece lowers an origin. A holder that becomes the owner closes the level with the greater one. All counts agree, so the ledger is silent. | 42 |
| Write a run as soon as the batches have arrived (`WRITE_AFTER_COMMIT`) | A task is dropped, the run is written, and the epoch ends before the check. The repeated piece balances, but skips the shard that claims to have it: **verified without a state**. A false ledger failure comes first, in 19 steps. | 33 |
| Deltas with adjacent positions form a chain (`CHAIN_DELTAS`) | An aborted piece is repeated as two shorter ones, so the first delta has a state of the second. Another owner writes the first delta again, without it. A holder appends the old second delta: **verified without a state**. A false ledger failure comes first, in 39 steps. | 53 |
| A replay needs only equations 1 and 4 (`CHECK_REPLAYS`) | It drops the task with the least origin. Another parent supplies the state, so every tally agrees. | 41 |
| An owner keeps its table after a corrupt run (`DISCARD_TABLE`) | Candidates of level 2 enter the rebuilt level 1, and the ledger fails falsely. | 26 |

The lengths 33 and 53 are without the invariant "the ledger fails only after a bug". `models/protocols.toml` has all 20 defects.

One violation was not expected. With two planted bugs, a task that is counted twice and then dropped balances every equation. The ledger adds up what members say
that they have expanded, so it cannot see that, today either. The model allows one bug in a run.

Besides the sections marked above, the model omits the barrier, which `models/epochs.m` has, and a ledger that goes back after a power loss, for which `mark_digest` is meant.
