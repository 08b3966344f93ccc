# An independent review of the code

## Problem

Random tests find what their generators can draw. This review read the engine, the job, the protocol and
the log for paths to a wrong verdict, a wrong count, a lost result or a hang. It then fuzzed every
decoder, and compared the code's assumptions with the source of its libraries. All times come from the
dev profile on a loaded machine.

## Findings

| Finding | How it was shown | Change |
|---|---|---|
| Founders that were rolled back to before later nodes joined surveyed only each other, and elected a leader. | 4 founders of 12 nodes answered "the log has no run 2" for a saved result. | A candidate asks every node in the cluster file, and defers to a voter with a longer log. |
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

## What remains

Rolled-back founders that also cannot reach any later node, or whose cluster file is as old as their
disk, still elect a leader. Requiring answers from more than a third of the file's nodes would stop the
first case. It was rejected: the file keeps removed nodes, and a restarted node does not know of a
removal until it has applied its log, so a cluster that was scaled down could never recover from a power
loss. `docs/operations.md` states the limit.

## Fuzzing

The fuzzers are seeded mutation tests without coverage feedback; cargo-fuzz was not used. Each ran under
a 6 GB limit on address space and a timeout. `FLEETCHECK_SEED_COUNT` lengthens them.

| Input | Test | Cases | CPU time | Peak memory |
|---|---|---|---|---|
| Model text, to the IR | `accepts_or_locates_every_mutant` | 500,000 | 190 s | 16 MB |
| Model text, to native code, a search of 2 levels and the replay | `a_mutated_model_is_refused_or_has_a_result` | 46,000, of which 17,956 compiled | 504 s | 764 MB |
| Schedule files, to the replay | `a_mutated_schedule_is_refused_or_has_an_outcome` | 274,200, of which 112,424 parsed | 147 s | 39 MB |
| Engine batches, in a running search | `a_mutated_batch_stops_the_search_or_changes_nothing` | 5,000 searches; 1,787 ended with an error | 123 s | 16 MB |
| Engine reports, decoded and merged | `a_mutated_report_is_refused_or_decoded` | 10,000,000 | 8 s | 10 MB |
| Frames of the log and of clients, decoded | `a_mutated_frame_is_refused_or_decoded` | 9,000,000 | 11 s | 8 MB |
| Protocol messages, in simulated clusters | `mutated_frames_never_crash_a_node` | 10,000 clusters | 35 s | 7 MB |

None found a crash, a hang or a wrong result. Three things looked like one:

- Three model mutants failed because the test counted CRLF as two line ends.
- One batch of 250 seeds exceeded its 45 s. It holds a mutant with `scalarset(64)`, whose seed takes 6 s.
- 70 damaged batches reached a bounds check or an assertion before the ledger's check. The engine
  reports those as internal errors.

## Libraries

| Library | Assumption | The source says |
|---|---|---|
| openraft 0.10.2 | A vote for node `u64::MAX` outranks every leader of its term, and no later one. | True of `leader_id_adv`, the default. It is refused while a lease holds, which the election code checks. |
| openraft 0.10.2 | Terms identify leaders, so epochs are unique. | Not in general: `leader_id_adv` allows two leaders in a term. Only one can commit an entry, and the scheduler starts only then. |
| openraft 0.10.2 | The lease is `election_timeout_max`. | True. |
| openraft 0.10.2 | `allow_log_reversion` adds no safety. | True; admission supplies it. |
| openraft 0.10.2 | Appended entries are readable on return, and durable at the callback. | Required, and the log store does both. |
| openraft 0.10.2 | A snapshot truncates a conflicting log only if that log reaches the snapshot's index. | True; the follower truncates a shorter one itself. |
| redb 5.0.1 | A durable commit makes earlier non-durable commits durable. | Documented on `Durability::None`. An ended run relies on it, through the snapshot that precedes a purge. |
| cranelift-jit 0.135.12 | Dropping a module leaks its code. | True; `CodeMemory` frees it. |
| cranelift-jit 0.135.12 | Finalized code may run on any thread. | Finalization clears the instruction cache and flushes the pipelines of all threads. |
