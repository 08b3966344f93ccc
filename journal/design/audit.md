# The black-box audit

## Problem

The simulation and the process tests were written by the authors of the code, and share their
assumptions. The simulation also models the log as one register, so it cannot find a defect of
elections. The audit was written from the design's promises, the README, `docs/` and the binary's
output, without reading the implementation. `docs/audit.md` lists the promises and the checks.

## Design

| Decision | Alternative | Reason |
|---|---|---|
| Record first, check later | Assertions in the clients | The same checker serves separate machines, and altered histories can test it. |
| Compare every field of a result, except five named ones | Compare the promised fields | A new field is checked by default. Transitions and rule coverage turned out to be reproducible too. |
| Rules per run | A general linearizability search | A run only moves forward and ends once, so start and end times decide each read. |
| Compare `elapsed_seconds` between copies of a result | Only verdicts and counts | Runs are deterministic, so a lost result would be recomputed and look unchanged. |
| Network namespaces with nftables | A TCP proxy, which needs no root | A proxy cannot tell which node opened a connection, which a partition needs. Not built. |
| A token bucket and a SIGSTOP duty cycle for slow nodes | netem | The test machine's kernel has no netem. Delay and loss ran only on separate machines. |
| `--scenario` selects the further episodes | Add them to every seed | New random draws would change what the recorded seeds mean, and checkpoints need far longer runs. |
| A tmpfs in a private mount namespace for a full disk | A loop device | Nothing outlives the audit. |
| Each node has its own cluster file | One shared file, as at first | Nodes rewrite the file, and a restored machine image has an old one. |
| A third of the existing nodes fails during `cluster add` | Count the new nodes in that third, as `docs/operations.md` does | Small clusters would have no fault during the change. The stricter test passes. |

## Results on one machine

The machine had 32 cores and a load average of 30 to 130 from other work; the campaigns shared 10 to 24
of them. Every campaign used `--partitions`. A seed is one cluster, and "hit" counts the runs that were
active when a fault was injected.

| Commit | Seeds | Options | Runs | Hit | Seeds that failed |
|---|---|---|---|---|---|
| 107b430 | 0 to 199 | Defaults, before damaged segments were added | 1,688 | 529 | 48 (finding 1) |
| 107b430 | 1000 to 1011 | Four workloads of `large.toml`, 6 episodes | 61 | 24 | 0 |
| 107b430 | 2000 to 2009 | `quick.toml`, faults of up to 130 s | 1,159 | 30 | 1 (finding 2) |
| 107b430 | 3000 to 3039 | `quick.toml`, 15 episodes of up to 2 s | 2,525 | 556 | 1 (finding 2) |
| f792106 | 166 of 0 to 239 | Defaults; stopped for the next fix | | | 7 (finding 1) |
| f792106 | 3020 to 3039 | `quick.toml`, 15 episodes of up to 2 s | 1,158 | 292 | 0 |
| 52e3480 | 0 to 199 | Defaults | 1,458 | 494 | 1 (finding 3) |
| 52e3480 | 2008, 3028 | As above | | | 0 |
| b6cc3b8 | 16 of 0 to 16 | `membership` | | | 10 (finding 6) |
| b6cc3b8 | 0 to 11 | `full-disk` | | | 2 (finding 3; one also finding 4) |
| b6cc3b8 | 0 to 3 | `late-phases` | 171 | 11 | 0 |
| b6cc3b8 | 0 to 3 | `checkpoints` | 21 | 6 | 0 |
| dc26067 | 0 to 39 | `membership` | 1,255 | 205 | 3 (finding 3) |
| 166303d | The first 32 | `full-disk` | | | 3 (finding 3) |
| 59caa07 | 0 to 199 | Defaults; 15 minutes with 6 jobs | 2,935 | 607 | 0 |
| 54aafd8 | 20 to 43 | `membership` | 1,207 | 130 | 0 |
| 54aafd8 | 0 to 29 | `full-disk`; 81 node exits, and 8 runs out of disk space | 1,245 | 96 | 0 |
| 54aafd8 | 4 to 9 | `late-phases`; 23 faults in liveness, 13 in a counterexample search | 210 | 19 | 0 |
| 54aafd8 | 0 to 3 | `checkpoints`; stopped there for lack of time | | | 0 |
| 2dd1913 | 0 to 19 | Defaults | 361 | 61 | 0 |
| 2dd1913 | 0 to 11 | `membership` | 595 | 62 | 0 |
| 8ff7a3e | 0 to 199 | Defaults | 2,457 | 584 | 0 |
| 8ff7a3e | 0 to 23 | `membership` | 1,297 | 129 | 0 |
| 8ff7a3e | 0 to 23 | `full-disk`; 59 node exits, and 1 run out of disk space | 615 | 76 | 0 |
| 8ff7a3e | 0 to 5 | `late-phases`; 34 faults in liveness, 9 in a counterexample search | 146 | 18 | 0 |
| 8ff7a3e | 0 to 5 | `checkpoints`; 716 damaged segment files | 34 | 9 | 0 |
| f7bd8bb | 0 to 199 | Defaults | 2,586 | 603 | 0 |
| f7bd8bb | 0 to 23 | `membership` | 1,477 | 131 | 0 |
| f7bd8bb | 0 to 23 | `full-disk`; 73 node exits, and 2 runs out of disk space | 954 | 74 | 0 |
| f7bd8bb | 0 to 5 | `late-phases`; 35 faults in liveness, 14 in a counterexample search | 211 | 17 | 0 |
| f7bd8bb | 0 to 5 | `checkpoints`; 757 damaged segment files | 68 | 13 | 0 |

Apart from finding 6, no history had a wrong verdict, count, digest or schedule, a lost result, or a
schedule that did not replay. Two more `full-disk` seeds at b6cc3b8 ended a 64 MiB run as out of disk
space. `docs/faults.md` allows that, so the checker now accepts exactly that case.

## Results on separate machines

18 nodes of one core (3 coordinators, 15 workers) and a client machine. Power loss discarded the
writes that were not synced. The first two histories had pauses, two-way and one-way partitions of a third,
delay with packet loss, and wiped and rolled-back thirds. Neither had the 64 MiB workload of findings
1 and 3. The third had all of these faults, that workload, full disks, and clocks set 3 days back and
400 days ahead. The fourth had kills during liveness, full and slow disks, and a one-way partition.
The fifth and sixth repeated the plans of the third and fourth, the sixth with longer runs.

| Commit | Length | Workloads | Power losses | Runs | Violations |
|---|---|---|---|---|---|
| 2189c45 | 11.5 min | `large.toml`, and the default outbox model with and without symmetry | 6 of all nodes, 2 of a third | 16 saved, 2 cancelled | 0 |
| f792106 | 3.3 min | `standard.toml` | 6 of all nodes, 2 of a third, each within about a second of a saved result | 109 saved, 15 cancelled | 0 |
| b6cc3b8 | 5 min | `standard.toml` | 5 of all nodes, 1 of a third, each within about a second of a saved result | 200 saved, 17 cancelled, 1 out of disk space | 2 (finding 3) |
| b6cc3b8 | 6 min | 128 to 667 million states | 3 of all nodes, 1 of a third | 10 saved, 3 cancelled | 0 |
| 8ff7a3e | 5 min | `standard.toml` | 5 of all nodes, 1 of a third, each within about a second of a saved result | 203 saved, 22 cancelled | 0 |
| 8ff7a3e | 5 min | 190 million to 3.6 billion states | 3 of all nodes, 1 of a third, each in a run that was at least 12 s old | 7 saved | 0 |
| f7bd8bb | 5 min | `standard.toml` | As in the fifth | 229 saved, 19 cancelled | 0 |
| f7bd8bb | 6 min | 190 million to 3.6 billion states | As in the sixth | 7 saved, 5 cancelled | 0 |

The first plan was also meant to cut the power right after saved results, but none of its four
triggers fired: runs of 3,629,693,235 states occupied the cluster. One of them took 7 minutes, because
a fault came about every 25 s, and gave the exact result. The second plan used short runs for that
reason. The fourth history was meant to damage segments, but found none (finding 5). The sixth
damaged 695 segment files, but its kills missed the liveness check, because that trigger did not fire.
The last two histories repeat those plans after the fix of finding 8. The author of that fix started them, with the
audit's scripts and checker unchanged. They damaged 739 segment files, and missed the liveness check too.

## Findings

1. **Memory of an earlier run counted against the next run's limit.** A run that fits in 64 MiB ended
   as incomplete at depth 0. It needed no fault: idle workers kept 70 to 80 MiB after a larger run.
   The first fix (df1b26d) left 7 failures in 166 seeds. After the second (52e3480), no run failed at
   depth 0.
2. **An election deferred to a non-voter forever.** With `--voters coordinators`, two voters are paused
   while the leader receives a submission, and the leader is then wiped. It deferred to a worker, and
   the cluster had no leader for 10 minutes with every node up. The first 200 seeds missed it. A script
   of those steps hung 4 of 4 times at 107b430, and 0 of 4 at f792106, after the fix (df1b26d).
3. **A run that fits can still end as out of memory.** In seed 46 at 52e3480, the 64 MiB workload
   ended as incomplete at depth 23, on 3 workers, directly after another run and 5 s after a leader
   change. It fits on one machine, and passed 19 of 19 times on 3 workers without faults. The leader
   change was a wrong lead: a later seed failed 13 times without any fault, on workers that had served
   about 70 to 300 runs. Such a worker held up to 35 MiB of heap and 19 MiB of its executable. After the
   fix (c79b442), 15 of 15 such runs among 285 on one cluster had no error. A search could still start with
   54 MiB in use, so two more changes followed (7dd6722, [balancing](balancing.md)). The campaigns
   from 8ff7a3e on include them, and no run ended as out of memory.
4. **A node that met a full disk never caught up.** It was restarted on that disk, and then stayed
   "catching up" for 300 s, long after the space had returned. A failed write of a snapshot had been
   ignored, and the store refused all later writes. Now the node exits (8397198).
5. **No checkpoint was written during liveness.** A run that explored for under 10 s had no segment 27 s
   after its start, so a power loss restarted it from level 0. Its result was right. Fixed in c79b442.
   The regression test, `a_checkpoint_that_becomes_due_during_liveness_saves_the_last_level`, was
   added later, and fails with the fix reverted.
6. **Founders with disks from before `cluster add` elected a stale leader.** Cut off from the others,
   they answered clients, lacked saved results and reused run ids. The case was known and documented;
   the `membership` scenario was written to detect it, and did in 10 of 16 seeds. Fixed in dc26067.
7. **A client with the old cluster file reported another model's verdict.** Its `check` submitted run N
   to the leader of restored machine images. When those nodes rejoined, it reconnected to the current
   leader and printed that cluster's run N. A minimal script made a defective model "verified" with
   exit code 0. A running `wait` did the same, and one `check` exited with code 2, "the log has no
   run 6". Found at 2dd1913, and fixed by run handles ([restarted-members](restarted-members.md)). The script
   then gave "incomplete" and exit code 3, in 3 of 3 runs each at 8ff7a3e and f7bd8bb.
8. **Restored founders formed the old cluster again after current nodes had reached them.** They renamed their
   logs, restarted with the old cluster file, and elected a leader, up to 49 times, until a current leader
   admitted them. No check counted renames; the files in a failed trial's data directory showed it at 8ff7a3e,
   and the logs from 2dd1913 have it too. A minimal script restarts all six nodes, two of them wiped and with
   the old file, without a partition. In 13 of 14 runs, a client with the old file got a correct, saved result
   that was then lost. After the fix (f7bd8bb), all 6 runs had one rename and kept that result.

Not a violation of the checked promises: after a coordinator returned, a worker kept leading for 10 to
15 s on an idle cluster, and for 30 to 70 s on the busy separate machines. b7a1d46 changed the handover;
the audit does not time it.

## Checked once, by script

At 107b430: restoring every result from one `log.redb`, of a coordinator and of a worker; resuming after
a restart of all six nodes with five (1 s), with four (21 s) and not with three; the refusal of a damaged
log; and an equal digest after SIGTERM and a repeated command on one machine.

### Restored machine images and a client with the old file

At 2dd1913, 60 randomized trials ran on a release build on loopback. Each changed the membership 2 to 6
times after it took the images, and then restored up to a third of the members, with the old cluster file
and an old or empty log. A partition (38 trials) or a pause (22) separated them from the others, and a client
with the old file submitted other models. After the reconnection, up to three restarts hit the leader,
another current node or all of them. The documented repair followed in 45 trials, including all with
conflicting generations. In the other 15, the nodes had to rejoin without it.

| Coverage | Trials |
|---|---|
| Removed nodes ran again | 27 |
| The restored nodes accepted a run; the others had wiped disks and accepted none within 32 s | 50 |
| Both sides had a long run with the same id at the reconnection | 48 |
| The old client made fewer, as many and more changes than the real cluster, with the same and other addresses | 11, 9 and 6 |

| Check | Outcome |
|---|---|
| Results are unchanged for a client with the current file | All 1,133 reads |
| Every run of the current cluster ends, with its own model's fault-free result | All 438 runs |
| Every member catches up, and votes if its role does | All 60 trials |
| Results that the restored nodes saved while cut off equal the fault-free ones | All 141 runs |
| A `check` of the old client that spans the reconnection reports no other model's result | Failed in 16 of 50 trials (finding 7), none with conflicting generations |

Ten earlier trials passed. Their long runs were shorter, and none exposed finding 7.

The repeats added `wait`, `status` and `cancel` with every handle of the old client: after the reconnection,
after the repair, and with the current file. Most trials also queued a run of 30,000 levels on the current
cluster, with the id of a queued run of the old client. At f7bd8bb, a second rename of a log failed a trial.

| Commit | Seeds | Load average | Handles refused | Of those, `cancel` while another run with that id was unfinished | Another run shown or cancelled, or a result changed | Trials past the 120 s timeout |
|---|---|---|---|---|---|---|
| 8ff7a3e | 100 to 159, as at 2dd1913 | Up to 120 | 986 | 22 | 0 | 14 |
| 8ff7a3e | 25 of 200 to 259; stopped for the next fix | About 50 | | | 0 | 0 |
| f7bd8bb | 100 to 159 | About 50 | 1,249 | 22 | 0 | 1 (seed 138) |

The 15 trials count as failed, and skipped their remaining checks. None was a hang: each cluster wrote to its
active run's segment directory in the second of the timeout. At a load average of 120, runs of 30,000 levels
advanced by as few as 150 levels per second. In seed 138 at f7bd8bb, two were queued, and the first took 64 s.
The timeout was not raised. At f7bd8bb, no restored node of the other 59 trials renamed its log twice.

## The search on sets, and concurrent runs

Two testers, both models that read no implementation, worked on the rebuilt engine.

**Faults, at f5b3d62, on one machine:** 139 seeds in five scenarios, 4,232 runs and 1,139 faults, of which 144 came during planning, 245 during
liveness and 63 during the search for a counterexample. No verdict, count, digest or schedule was wrong, and no result was lost. Five seeds failed `SameResult`:

| Finding | Cause | Fix |
|---|---|---|
| A run with `--memory-limit 64MiB` ended as out of memory (3 seeds) | It was blamed for the memory of other runs in its worker's process | A search that has shared its process, and stores little itself, is not ended |
| The explanation of a liveness violation varied (2 seeds) | The interpreter explored for 3 s | It is bounded by rule evaluations |

**Verdicts, at c144256:** about 5,900 models and runs in both languages, against the release, TLC, arithmetic and a separate checker. None had a wrong verdict,
count, digest or schedule. A blank TLA+ configuration exited with 0, and a temporal conjunct of a specification was dropped; both are now refused.
The slow cases that it found are in [Sets](set-search.md).

At 0e18a23, seeds 1000 to 1011, 4100 and 4101 passed; three of them had failed. The tester did not make that repeat.

The first tester also listed the tests that became weaker:

- Six process-level fault tests run flat, without `leadsto`. One more runs on sets, with one lost worker and no liveness.
- The simulator does not check when files are removed if several runs are active.
- The check of submission order compares only runs of equal submitter, priority and width, as the new promise does. Nothing checks priorities.
- Tests that step a cluster's run pass `--keep-slow-workers`.
- No workload with stubborn sets verifies liveness, and the wiped-directory test builds a safety counterexample instead of a liveness one.

No campaign ran on separate machines, so power loss and clock steps are untested on this engine.

## Limits of the audit

- The long seeded tests were not repeated in full. The simulation passed 5,000 seeds at f7bd8bb, after 20,000 had
  exceeded a timeout of 10 minutes. The comparison on 100,000 random models was expected to take 3.7 processor hours.
  It was stopped after 7, with every thread still active, and gave no result.
- A first trial reported nodes that ended with SIGHUP. The cause was the audit's own shell, which
  exited while nodes were stopped. Start a background campaign with `setsid`.
- Checkpoints are written every 10 s, so most standard runs have no segment to damage or to resume
  from. The `checkpoints` scenario covers those paths with far fewer runs.
  On an idle machine, a seed with many worker threads ends its runs within 12 s, and misses them too.
- A seed does not fix the timing, so one passing repeat of a failed seed proves little.
- Clock skew ran only on separate machines, and membership changes only on one.
- In a campaign, every client has the current cluster file. A client with an old file was audited only
  by the script above, which is not in the repository: on one machine, and without one-way partitions.

## Intermittent test failures

Concurrent local clusters could bind the port of a node that was not running, which failed two full CI
runs. On Linux each local cluster now takes a random `127.x.y.1` host. One full run has passed since;
the failure rate was not measured again.

Three fault tests had their timing or workload changed after they failed, and none showed that it hit its phase. They
observed a run from outside, and every speed-up of the search made that a closer race:

- The test that kills workers during the fixpoint and the lasso stepped the run by 25 ms, then by 4 ms. Shorter steps moved the kill into
  the construction of the graph, which has the same phase name.
- The interrupt test signalled once the run's directory existed, which is before compilation, and passed if nothing resumed.
- The audit's `large.toml` was enlarged, but three of its runs still ended before the 12 s that the scenario waits for.

Larger workloads would only postpone the next failure. Test builds now have a breakpoint (`crates/engine/src/breakpoint.rs`): a member that has computed
a named step, and sent its batches, withholds its report. The name includes the space, so a test that reaches its breakpoint has also shown
which space ran. Holding after the step, not before it, leaves the survivors the most to roll back. The audit drives release
builds, so it confirms the phase while a worker is paused, and fails a seed whose runs never get there.

## Ownership keys, TLA+ tables and random walks

The tester was a model that read no implementation. Everything ran on one machine.

### Promises and their coverage

| Promise | Checker | Not covered by the checker |
|---|---|---|
| 1. "Verified" means complete, with one machine's count | `SameResult` | The reference is the same binary on one thread, so an error that both share passes. Equality with TLC. |
| 2. A third of the nodes only delays a result | `SameResult`, `Termination` | Power loss, clock steps, more than about a dozen nodes, repeated work |
| 3. Schedules replay | `ScheduleReplays` | That a schedule is shortest; edited models |
| 4. Saved only once the log holds it | `SavedBeforeReported`, `Durability` | A missing fsync |
| `simulate --walks` gives one result after any fault | None; clients only `submit` | Checked by script, below |
| An announced violation is the verdict at a deadline, `cancel`, signal or limit | Accepted after `cancel`, but never required | Deadline and `cancel` checked by script, below |
| `VIEW` and `SYMMETRY` keep the same representative; a layout widens | No workload in the repository | New workloads, below |
| `--space` changes no result | None; the reference has the same options | |
| Shares, priorities, detection times, backoffs, `--disk-limit` | None | Not checked |

### Campaigns

Builds are named by their modification time. The table has seeds, with the failed ones in parentheses. 176 of the 206 used `--partitions`.
Three successive builds ran, A to C. No later one was audited, so neither is any fix of the findings.

| Scenario | build A | build B | build C |
|---|---|---|---|
| `standard` | 20 | 28 | 92 (1) |
| `membership` | | 10 | 16 (2) |
| `full-disk` | | | 23 |
| `late-phases` | | 6 (3) | 8 (1) |
| `checkpoints` | | | 3 |

No verdict, count, digest or schedule was wrong in about 5,000 saved runs, half of them in TLA+, and no saved result was lost.
102 seeds used new workloads, in both orders: flat searches of up to 5.4 million states, expensive rules that cause stealing, a `VIEW` whose count
depends on the representative, `SYMMETRY`, TLA+ that moves to sets or widens its layout, sets under a memory limit, and long counterexamples.

| Phase | Exploring | Rebuilding | Rebalancing | Liveness | Planning | Counterexample | Auditing | None |
|---|---|---|---|---|---|---|---|---|
| Faults | 1,008 | 225 | 211 | 203 | 105 | 41 | 23 | 90 |

Without seed 540, the logs have 3,533 lines for an adopted plan, 753 for a return to flat, 2,574 for a move under an ownership key, 1,263 for a rebalancing
and 435 for a garbage collection. 351 runs stole chunks. Three triggers have only indirect evidence. Fairness fixpoints share the phase `liveness` with
the construction of the graph. A hand-over shows only as an epoch with fewer workers. A wider layout shows only as a pilot's overflow or a longer codec range.

### Checked by script, on 3 coordinators and 6 workers

| Check | Runs | Failed |
|---|---|---|
| Kills and pauses triggered by a log line: a move (93), distribution (58), codec (48), steal (47), learned version (46), strategy (44), planning (39), ownership key (36), liveness graph (27), garbage collection (11), wider layout (10) or rebalancing (8) | 301, of which 281 had faults | 0 |
| `simulate --walks` equals one thread in every field, and its schedule replays | 36, of which 29 had faults | 0 |
| A violation is announced, nodes fail, and the client cancels | 9 | 2 (finding 1) |
| The same with a deadline | 11 | 0; the script flagged one with no quorum at the deadline, which is documented as incomplete |

In 5 more flat runs of `outbox.m` with `UPDATE_COUNT=4` and `RETAIN_AGED_RECORDS=false`, on saturated cores, nothing was announced within 20 s.
`simulate` finds that defect in 7,059 walks.

### Findings

The causes are inferred from outside.

1. **An announced violation is lost at a leader change.** `check` printed "stop it to get this one". The leader and two other nodes (build B), or all
   nodes (build C), restarted. `cancel` then gave "incomplete", exit code 3 and no schedule. The announcement seems to precede any commit.
2. **`runs` listed started runs as queued** (`SubmissionOrder`, `standard` seed 39). A throttled leader logged the start of two runs. Two seconds
   later they were listed as queued without a position, and later runs as running. The real order and the results were right; `queued_ms` was 2 s too high.
3. **"Any third" can be every worker** (`Termination`, `membership` seeds 540 and 567). The cluster had 6 coordinators and 2 workers, and both
   workers failed for good. `docs/faults.md` promises too much, and the audit does not keep a worker.
4. **`late-phases` misses the counterexample** (`FaultCoverage`, seeds 301, 303 and 305, and 312 with longer schedules). The audit reads the phase of
   only one of several active runs.

### Afterwards

The leader now commits an announcement before a client sees it, and `docs/faults.md` requires a surviving worker. The other findings are open.
With that build, one history of 200 s on 12 machines passed: 299 runs during the end of a partition, a clock step of 3 hours on the coordinators, and a power loss on all nodes.
