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

## Results on one machine

The machine had 32 cores and a load average of 60 to 130 from other work; the campaigns had 10 to 16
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
| 52e3480 | 0 to 199 | Defaults | 1,458 | 494 | **1 (finding 3, open)** |
| 52e3480 | 2008, 3028 | As above | | | 0 |

No history had a wrong verdict, count, digest or schedule, a lost result, or a schedule that did not
replay.

## Results on separate machines

18 nodes of one core (3 coordinators, 15 workers) and a client machine. Power loss discarded the
writes that were not synced. Both histories had pauses, two-way and one-way partitions of a third,
delay with packet loss, and wiped and rolled-back thirds. Neither had the 64 MiB workload of findings
1 and 3.

| Commit | Length | Workloads | Power losses | Runs | Violations |
|---|---|---|---|---|---|
| 2189c45 | 11.5 min | `large.toml`, and the default outbox model with and without symmetry | 6 of all nodes, 2 of a third | 16 saved, 2 cancelled | 0 |
| f792106 | 3.3 min | `standard.toml` | 6 of all nodes, 2 of a third, each within about a second of a saved result | 109 saved, 15 cancelled | 0 |

The first plan was also meant to cut the power right after saved results, but none of its four
triggers fired: runs of 3,629,693,235 states occupied the cluster. One of them took 7 minutes, because
a fault came about every 25 s, and gave the exact result. The second plan used short runs for that
reason. The final commit did not run on separate machines.

## Findings

1. **Memory of an earlier run counted against the next run's limit.** A run that fits in 64 MiB ended
   as incomplete at depth 0. It needed no fault: idle workers kept 70 to 80 MiB after a larger run.
   The first fix (df1b26d) left 7 failures in 166 seeds. After the second (52e3480), no run failed at
   depth 0.
2. **An election deferred to a non-voter forever.** With `--voters coordinators`, two voters are paused
   while the leader receives a submission, and the leader is then wiped. It deferred to a worker, and
   the cluster had no leader for 10 minutes with every node up. The first 200 seeds missed it. A script
   of those steps hung 4 of 4 times at 107b430, and 0 of 4 at f792106, after the fix (df1b26d).
3. **Open: a run that fits can still end as out of memory.** In seed 46 at 52e3480, the 64 MiB workload
   ended as incomplete at depth 23, on 3 workers, directly after another run and 5 s after a leader
   change. It fits on one machine, and passed 19 of 19 times on 3 workers without faults. The cause is
   unknown. No verdict was wrong, but a fault may only delay a run, so the campaign reports it.

Not a violation of the checked promises: `docs/operations.md` says that a worker leads until a
coordinator returns. On an idle cluster the change took 10 to 15 s. On the busy separate machines a
worker kept leading for 30 to 70 s.

## Checked once, by script

At 107b430: restoring every result from one `log.redb`, of a coordinator and of a worker; resuming after
a restart of all six nodes with five (1 s), with four (21 s) and not with three; the refusal of a damaged
log; and an equal digest after SIGTERM and a repeated command on one machine.

## Limits of the audit

- A first trial reported nodes that ended with SIGHUP. The cause was the audit's own shell, which
  exited while nodes were stopped. Start a background campaign with `setsid`.
- Checkpoints are written every 10 s, so most standard runs have no segment to damage or to resume
  from. The large workloads and the separate machines cover those paths with far fewer runs.
- A seed does not fix the timing, so one passing repeat of a failed seed proves little.
- Membership changes and clock skew were not audited.
