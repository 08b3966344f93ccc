# An independent review of the code

## Problem

Random tests find what their generators can draw. This review read the engine, the job, the protocol and
the log for paths to a wrong verdict, a wrong count, a lost result or a hang. It then compared the
code's assumptions with the source of its libraries; [fuzzing](fuzzing.md) has its own entry. All
times come from the dev profile on a loaded machine.

## Findings

| Finding | How it was shown | Change |
|---|---|---|
| Founders that were rolled back to before later nodes joined polled only each other, and elected a leader. | 4 founders of 12 nodes answered "the log has no run 2" for a saved result. | A candidate asks every node in the cluster file, and defers to a voter with a longer log. |
| A cover in a start state was reported only by a later round of the thread that hit it. That member may own no state. | A model of one state gave "never hit" on 2, 3 and 5 workers with `--full-width`. | The round of the start states adds its covers to the ledger. |
| Any failure to compile the symmetric model turned symmetry off, even a failure local to one member. Nothing compared the members' plans. | By reading. A test gives one member another rule order. | Only an invalid model turns it off. Inventories and file checksums include a hash of the plan. |
| A run from `submit` that symmetry could not decide ended incomplete. | Known. | The log restarts the run under its id, without symmetry, and refuses the epochs of the first search. |
| `elapsed_seconds` counted from 0 after a restart of every node. | Known. | It counts from the leader's wall-clock time of the submission. |
| Masks take instances times state width, which no limit bounded. A model within every limit could exhaust each worker. | 60,000 instances on 625 words took 1.1 GB. | A limit of 2^26 words. |
| A result over the frame limit of 256 MiB would be resent forever. | By reading; not reproduced, and without a test. | The run ends incomplete. |
| The manual implied that deadlocks are found in the level at `--max-depth`. They are not, as in Rumur with `--bound`. | A counter that stops at the bound. | The manual says so. |

Six small models aimed at edge-lean reduction with symmetry, assumptions, guards with side effects,
aliases and liveness all gave Rumur's verdict and its unreduced counts. A model with 200,000 rule
instances takes 4.1 to 5.7 s in all (three runs), so its planning was left alone.

Rolled-back founders that could reach no later node still elected a leader after this review.
[Restarted members](restarted-members.md) describes the generations that fixed it.

## Libraries

A second pass checked the first one's nine assumptions again and added the rest. Paths are within each
library's `src`. Everything is by reading, unless a test is named.

### Assumptions that did not hold

| Library | Assumption | Evidence | Change |
|---|---|---|---|
| redb 5.0.1 | A damaged file is refused. | Checksums are verified only by the repair after an unclean shutdown, never by a read (`db.rs`). In `refuses_a_value_with_a_flipped_bit`, a file with one flipped bit in a value opened without an error. The first pass missed this. | Every open checks the file, and every row has a CRC. |
| openraft 0.10.2 | Terms identify leaders, so epochs are unique. | `leader_id_adv`, the default, allows two leaders in a term (`raft/mod.rs`). | Only one can commit an entry, and the scheduler starts only then. |
| openraft 0.10.2 | A snapshot replaces any conflicting log. | Only if that log reaches the snapshot's index (`install_full_snapshot`). | The follower truncates a shorter one itself. |
| Cranelift 0.135.12 | `fixed_stack_size` is the size of a frame. | It sums the explicit slots, without spills (`ir/function.rs`). | No overflow was reproduced. Stack probes would make one a crash, not a wrong result. |

### Assumptions that hold

| Library | Assumption | Evidence |
|---|---|---|
| openraft | A vote for node `u64::MAX` outranks every leader of its term, and no later one. | The order of `leader_id_adv`. It is refused while a lease holds (`handle_vote_req`), which the election code checks. |
| openraft | The lease is `election_timeout_max`. | `engine/engine_config.rs`. |
| openraft | `elect(false)` raises the term by one, without a pre-vote, even with `enable_elect` off. | `raft/trigger.rs`, `do_elect`. |
| openraft | `allow_log_reversion` adds no safety. | Admission supplies it. |
| openraft | Entries must be readable when `append` returns and durable at its callback, and votes and entries must be written in order. | `RaftLogStorage`. The log store keeps a tail in memory and writes on one thread. It passes the library's storage suite. |
| openraft | Entries are purged only after their snapshot is stored. Otherwise a crash would leave a log that cannot start. | `PurgeLog` waits for `Condition::Snapshot` (`engine/command.rs`). |
| openraft | A crash between storing a snapshot and purging is repaired. | `get_initial_state` purges the gap. |
| openraft | The commit index need not be stored. | `save_committed` is optional if reads wait for recovery. Only the leader answers, after `ensure_linearizable`. |
| openraft | The transport may use longer timeouts than `RPCOption` gives. | A late heartbeat or vote is logged and still awaited (`core/heartbeat/heartbeat_send.rs`, `core/raft_core.rs`). |
| openraft | A vote or entry read at start is durable. | Not by itself: it may be in the page cache only. The store syncs its file when it opens it. |
| redb | A durable commit makes earlier non-durable commits durable. | `Durability::None`. An ended run relies on it, through the snapshot that precedes a purge. |
| redb | One-phase commits survive a power loss. | The last commit with valid checksums is used (`do_repair`). Damage to the last commit after a crash therefore loses it silently; admission treats every restarted log as an old copy. |
| Cranelift | Dropping a JIT module leaks its code. | `memory/system.rs`; `CodeMemory` frees it. |
| Cranelift | Finalized code may run on any thread. | On AArch64, finalization clears the instruction cache and flushes all pipelines. On x86-64 both are no-ops, contrary to the first pass's note; the code is new memory that no thread has run. |
| Cranelift | Code can be copied, with an alignment of 32. | `compile_routine` asserts that there are no relocations, and `define_function_bytes` honours the alignment. |
| Cranelift | `readonly` and `can_move` loads may be hoisted anywhere. | That needs memory that is constant for the whole call, and an address that is valid without control flow (`ir/memflags.rs`). They read only the input state and tables, with indexes clamped by `umin` or masked. A written state is a copy. |
| Cranelift | Division traps on 0 and on overflow, and shifts mask their count. | The instruction reference. The emitter replaces such a divisor by 1, and the IR's shifts mask too. `operators_agree_on_extreme_operands` tests both. |
