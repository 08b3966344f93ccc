# Where the time goes

## The question

On 32 cores every member is equally fast, a barrier costs nothing and loopback is free. So a local run cannot tell whether 600 small machines
spend a large run on computing, on sending, or on waiting for the slowest. That decides what to speed up first. The same fleet also shows whether
the log with fixed members forms, and elects a leader, with 600 voters on one core each.

## Method

Commit 3582542f, on **500** one-core virtual machines with 4 GiB: 3 coordinators and 497 workers, all of them voters. The provider would not start 600.
Traffic is tunnelled on the machines' own cores. Times are from the client's start to the saved verdict, with default options, except that Neon had `--allow all`
and the replicated log `--skip-liveness`. [`timeline`](../../docs/benchmark.md#where-the-time-goes) made the tables from counters that every member logs at each barrier and report.

I cut the power to test the log's recovery before I had collected the workers' logs. That lost their unsynced tails, and the unsynced cluster file too. So the tables rest on **336 of the
497 workers**, and 283 for Neon's audit. "Last" is the last of those, and "with barrier" includes the others. The replicated log has no table, and the recovery of 500 voters was not measured.

## Time against the limit

| Run | States | Seconds | Limit, s | How the limit is counted |
|---|---|---|---|---|
| Neon `t4_l4`: unchanged TLA+, state by state | 2,759,171,312 | **Unfinished at 210.** Explored at 135, audited at 173. | 13 | 14.5 firings a state at 88 ns, 50 ns to store it, and about 0.7 µs of table lookups: 2 µs |
| `models/outbox.m` with liveness, on sets | 3,629,693,235 | 13.8, 8.7, 10.9 | 0.3 | 5 s of one core over 497, and 71 barriers of two 2 ms hops |
| The replicated log, state by state | 3,713,506,283 | 68 | 2.3 | [262 ns a state](flat-storage.md#roofline), without sending |
| 32 checks of 9 to 40 states, one at a time | | Median 0.81, slowest 1.0 | About 0.05 | Three commits, each a relayed round of about 45 messages of 0.35 ms at the leader |

The limits are estimates from counted operations, multiplied by 1.2: a run of 1.7 million states took 1.69 s of processor time on the mean machine, and 1.42 s on the loaded 32-core one.
On the fleet it ranged from 1.06 to 2.87 s. With 32 requests the slowest stands in for the slowest 1%. The log formed 4 s after the first client command.

## Phases

Seconds are summed over the rounds of a phase, since each round ends in a barrier. The shares are those of the mean machine until 90% had finished. *Host* is time that the hypervisor took.
No member ever waited for credit, so all waiting is for other members: at a barrier, or for the reply to a steal.

| Run | Phase | Rounds | Half | 90% | Last | Long tail | With barrier | Computing | Sending | Disk | Host | Waiting |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Neon | Levels | 63 | 72.9 | 81.7 | 97.4 | 15.7 | 102.8 | 70% | 13% | 2% | 6% | 10% |
| | Rebalancing | 56 | 1.6 | 5.3 | 16.5 | 11.2 | 21.6 | 31% | 15% | 1% | 6% | 46% |
| | Ranking | 21 | 0.6 | 1.5 | 7.0 | 5.6 | 8.8 | 34% | 11% | 5% | 5% | 45% |
| | Planning and starting | 15 | 0.0 | 0.3 | 1.5 | 1.2 | 2.1 | 23% | 10% | 0% | 4% | 62% |
| | Audit | 1 | 14.8 | 18.5 | 37.9 | 19.5 | 38.0 | 74% | 5% | 0% | 3% | 18% |
| | Required walks, on one machine | | 0 | 0 | Over 37 | Over 37 | Over 37 | | | | | |
| | All but the walks | 156 | 89.9 | 107.2 | 160.3 | 53.2 | 173.2 | 68% | 12% | 1% | 5% | 14% |
| Outbox, first run | Levels | 16 | 1.1 | 2.0 | 3.9 | 1.8 | 4.3 | 11% | 17% | 0% | 7% | 65% |
| | Liveness | 25 | 0.1 | 0.2 | 2.2 | 2.0 | 3.7 | 28% | 16% | 0% | 8% | 48% |
| | Rebalancing | 16 | 0.0 | 0.1 | 0.6 | 0.6 | 1.6 | 38% | 20% | 0% | 6% | 36% |
| | Planning | 7 | 0.7 | 0.9 | 1.4 | 0.5 | 1.5 | 1% | 77%* | 0% | 2% | 20% |
| | All, with starting and the audit | 71 | 1.9 | 3.3 | 8.7 | 5.4 | 12.1 | 10% | 33%* | 0% | 6% | 51% |

\* Too high: the planner has its own thread, and all processor time outside the compute thread counts as sending.

## Why the last were last

Seconds that the last member of each round spent beyond the mean member. No machine failed.

| Phase | Computing | Sending | Disk | Host | Waiting | Reading |
|---|---|---|---|---|---|---|
| Neon, levels | 3.8 | 2.3 | 0.3 | 4.8 | 11.4 | It expanded fewer states than the mean (10 s less) at a higher cost (14 s more), and mostly waited. Stealing hides more work, but the tail is a wait for others. |
| Neon, rebalancing | 8.1 | 2.1 | 0.3 | 3.3 | 0.1 | More work: only a few members move shards. |
| Neon, ranking | 3.1 | 0.5 | 0.6 | 1.9 | 0.1 | More work, and the host |
| Neon, audit | 17.1 | 4.3 | 0 | 1.5 | 0 | 31 s of processor time against a mean of 13.6, on a machine that was faster than the mean in the calibration. So probably more states, which nobody can steal. |
| Outbox, all | 2.0 | 0.9 | 0 | 3.0 | 0.5 | A slower machine: in rounds of 0.1 s, the host always delays one of 497. |

## What to speed up

1. **The required walks end the run, on one core.** Under a `SYMMETRY` or `VIEW`, the verdict waits for a fixed sequence of walks: 13.4 million steps here. A thread takes 97,000 steps a second on this
   model, so that is about 140 s. The first member had spent 77 s outside its compute thread when its audit ended, and no other member any. Progress still said "auditing". I had not expected this,
   and inferred it from those counters, without a profile. The quota grows with the square root of the states so that one thread can keep up, but it cannot. Spread the walks over the members, and skip them
   for a proved declaration.
2. **Machines are busy, so give each less to do.** A state took 13.9 µs of the compute thread against the limit of 2.4, of which the audit's digest took 2.5. That is the largest part, and local profiles can guide it.
3. **The long tails are 53 of 173 s.** The audit has 19.5 s, because it is one round without stealing; moves have 11 s, because all wait for them. [Recovery without rollback](recovery-without-rollback.md)
   moves the digest into the pieces, and the moves into the background.
4. **A small run on sets should not spread.** The outbox model takes 2.2 s for safety on one core, and 1 s in all on 32. On 497 it computes a tenth of the time. The replicated log lost its first 10 s on sets on one worker.
5. **Sending and disks are not the limit** at this size: 12% and 1%.

Earlier builds took 91 s for Neon, 2 to 5 s for the outbox model and 36 to 40 s for the replicated log, on 495 such machines. They had neither the walks nor today's digest.
I did not run them again beside this one, so the machines and the code of these differences cannot be told apart.
