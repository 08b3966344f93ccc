# Recovery: sender logs, replicas or re-expansion

**[Recovery without rollback](recovery-without-rollback.md) has replaced all of this.**

## Problem

Filtered re-expansion always works, but every survivor expands all its closed levels again, however
little was lost. On `large` with 24 workers, losing one at half the states raised a survivor's processor
time by a factor of 1.39, against a target of 1.15 for the wall time.

## Options

- **Re-expansion.** Survivors fire only the rules that can leave a group, and drop successors whose shard
  holds the next level.
- **Sender log** (commit 45684cc). A member appends each batch that it sends, already compressed, to one
  file. Recovery decodes only the batches whose receiver owned a lost range.
- **Replicated segments** (commit f1b6c9c, removed by 4405a14). Each shard sends its new levels to a buddy,
  chosen per shard so that a loss spreads. The buddy keeps them on disk and lists them in its inventory.

The first plan for the log was to attach the outgoing runs to each shard's history block. Logging whole
batches per member turned out simpler and cheaper: nothing is encoded twice, the expansion loop is
unchanged, and the log needs no memory but one 256 KiB buffer. Coverage is still exact. A logged level
records its shard map, and covers the ranges that the sender owned. It is unusable if one of those ranges
is itself being rebuilt, because successors within a member are not logged. Levels with stealing are not
logged at all. Anything uncovered or unreadable is re-expanded, and the rebuilt level must match the ledger.

## Measurements

`large`, safety, 24 one-thread workers pinned to one core each, killed with SIGKILL and wiped. The machine
was heavily loaded by other work (load average 50 to 190 on 32 cores), so wall times of whole runs varied
by up to 35% and processor time is the better guide. Each cell has two runs: in the first the loss came
after 1.1 s, in the second after 1.7 s, of about 4 s. All runs gave the same count and digest.

| | Re-expansion | Sender log | Replicas |
|---|---|---|---|
| No fault: processor seconds per worker | 2.79, 2.69 | 3.02, 2.83 | 4.81, 4.57 |
| No fault: bytes sent per state | 0.28 | 0.28 | 1.84 |
| No fault: resident bytes per state | 5.4 | 5.4 to 5.5 | 5.9 to 6.0 |
| 1 lost: seconds of rebuilding | 0.35, 0.59 | 0.14, 0.24 | 0.07, 0.12 |
| 1 lost: processor seconds per survivor | 3.24, 3.44 | 3.08, 3.18 | 5.31, 5.13 |
| 8 lost: seconds of rebuilding | 0.50, 0.91 | 0.53, 0.74 | 0.40, 0.62 |
| 8 lost: processor seconds per survivor | 4.50, 4.20 | 4.31, 4.34 | 6.94, 7.30 |

The runs with replicas were slower, so fewer states existed at their loss, which flatters their rebuilding
time. They also sent all levels to new buddies after the loss, which a better version could avoid.

## Decision

The sender log is the default. It rebuilds one lost worker 2.5 times as fast as re-expansion. Its
fault-free cost measured 5% to 8% of the processor time, which is close to the noise of these runs. With a
third lost it gains little: rebuilding the lost states themselves then dominates.

Replicas rebuild fastest, but they cost 70% in every run. Locality keeps nearly all states off the network,
and a replica puts each of them back on it. With a third lost, some shards lose their replica too, so the
survivors re-expand everything anyway.

These runs last seconds. They compare the options, and `docs/performance.md` of commit `b8ecdee` has a run of over a minute.

## Defects

- A failed read emptied only the shard that hit it. A wiped directory therefore needed up to one recovery
  per shard, and a disk that kept losing files would never end the run. A member now empties all its
  shards at the first failure, and gives up at the ninth.
- Shards that an aborted transfer dropped stayed in the memory budget.

Both were seen by reading the code while writing the tests in `crates/engine/tests/members`. Losing a member
in every round in turn, and damaging every kind of file, gave no wrong result.
