# Failure detection: any fault ends the epoch

## Problem

A run must survive crashes, pauses, one-way partitions and partitions that the leader cannot see, without
evicting a node that is merely busy. The leader may have one core and 1,000 workers.

## Options

- **Retransmit and reconnect within an epoch.** It would save a rollback after a reset connection, but needs
  send buffers, acknowledgments and duplicate detection on every link. Not built: a new epoch with the same
  members loses one level. Links carry sequence numbers only to detect a loss.
- **Gossip.** The leader's load would be constant, but it has to talk to every worker anyway for assignments
  and status. Not built: scaling the heartbeat interval caps the leader at 500 heartbeats per second.
- **Round timeouts.** Unusable: member 0 may search narrow levels alone for minutes in one round.
- **Heartbeats to the leader, and keepalives between neighbors** (chosen). The link timeout is longer than the
  session timeout, so a paused node is evicted by the leader before its neighbors report it.

For failed links the leader evicts a greedy vertex cover. A node of the minority has more links across a
partition than one of the majority, so the cover is the minority; the simulator confirms it for a third of 6
and of 36 workers, in one and both directions.

## Slow nodes

"Busy while the others wait" also describes a hot shard and the narrow levels. The rule therefore adds a cause:
less than 8% of a core, or a round trip 20 times the median.

The first version required the others to wait 85% of the time for both causes. In the simulator, a node with 2 s
of extra latency was not evicted: with 0.3 s of computation per round, the others waited less than that. My
first guess was the simulator's network, which let frames arrive before their latency; that was a
real defect, but not the cause. The threshold for latency is now 50%. The one for CPU starvation stays at 85%,
because on an oversubscribed machine every node is starved.

## False evictions

600 worker processes checked `medium` on 16 cores, at low priority, on a shared machine with a load average of
190 to 350. The times show only that the runs finish.

| Fault at level 28 | Epochs | Seconds | Count and digest |
|---|---|---|---|
| None | 1 | 17.8 | Right |
| 200 workers killed | 2 | 20.6 | Right |
| 200 workers stopped | 4 | 53.6 | Right |

In the last run, one healthy worker closed its own session, was evicted and rejoined. The likely cause: it
counted its timeout from the last acknowledgment, even if it had been too starved to send a heartbeat since. The
timeout now starts with the oldest unanswered heartbeat.

A paused process that resumes sees all its timers expired before it has read its sockets. Timeouts therefore
use a clock that advances by at most 1 s per reading.

## Cost of a loss

`large`, safety only, on 24 worker processes of a loaded machine, with workers killed at half of the states. Wall
times were noise there, so the table gives the mean CPU seconds of a survivor. One run each.

| Workers killed | CPU seconds | Ratio |
|---|---|---|
| 0 | 2.66 | 1 |
| 1 | 3.69 | 1.39 |
| 8 | 4.76 | 1.79 |

A kill is detected at once, so the cost is the rebuild. Filtered re-expansion visits all earlier levels, however
little was lost.

## Simulation

The state machines take time and messages as arguments, and the simulator drives them with the real engine.
Stealing needed a hook: on one thread, `run_round` empties its queue before any thief can ask. Coroutines or a
thread per worker would interleave them, at the price of `unsafe` code or of slow hand-offs; the hook leaves the
chunks in the queue, and the simulator expands them one per unit of simulated time.

The simulator models the log as one linearizable register, so it says nothing about Raft itself. For the same
reason, the planted "report before the commit" bug tests the checker of the simulation, not the client.

20,000 seeds with the real engine all gave the result of one thread: 11,770 verified and 8,230 violations, over
52,329 epochs, with 11,688 joins, 5,984 adopted epochs and 383,996 stolen chunks, in 2.4 CPU hours. So did 5,000
further seeds, after stubborn sets, leaf overflow, swapped disks, failing writes and damage under a running
process were added. Each of the four planted bugs fails a seed.

`models/epochs.m` has 62,955 states with 2 workers and 2 epochs, and 227,824 with 3 workers and 1 epoch; Rumur
agrees on both. With 3 workers and 2 epochs, a search was stopped at 113 million states without a verdict.

## Slow workers, by measured effect

A fixed threshold of 8% of a core never evicted a worker at 9%, which made a run over 7 times slower. Now members
report how long they waited for each neighbor, while at most a third of the awaited ones were late. A member is
evicted if the run would take at most 80% of its time without it, in three consecutive windows of 1.5 s.

Tried in the simulator, with one slow worker among 6 or 40:

| Rule | Outcome |
|---|---|
| A limit of 70% | With stealing, a worker at 10% stayed: 59.8 s instead of 32.9 s |
| Only waits in the first stage of the grid count | With 100 ms of delay among 40, a healthy worker was evicted: the slow one's neighbors start the next round late |
| All stages count, less all of the member's own waits | A delayed thief waits for its victim's reply too, so it stayed: 120 s instead of 32.9 s |
| All stages count, less its waits for members that are late for others too | Only the slow worker is ever evicted |

With the last rule, in simulated seconds:

| Workers | Stealing | Healthy | 5% | 10% | 25% | 50% | 100 ms |
|---|---|---|---|---|---|---|---|
| 6 | no | 34.9 | 44.4 | 44.3 | 44.7 | 43.0 | 43.2 |
| 6 | yes | 32.9 | 42.1 | 40.5 | 47.5, kept | 39.8, kept | 42.1 |
| 40 | no | 38.1 | 44.9 | 44.7 | 45.1 | 43.2 | 44.1 |
| 40 | yes | 37.3 | 43.4 | 42.9 | 41.6 | 40.0, kept | 44.5 |

The simulated search rebuilds nothing after an eviction, and the simulator has no limit on bandwidth.

## Evicting only when it pays

Four of about thirty fault-free runs on one-core machines evicted a worker as too slow. One of them, after 190 s, paid
79 s for the eviction and 53 s for the worker's return. The rule looked at 4.5 s, whatever the run. That is less than
the tail of one long level, or than one stall on a first touch of memory, and the rule knew nothing of the cost. The
logs of those runs were not available, so the simulator reproduces these two conditions, not the runs.

Now a member accumulates a debt: the time that it wastes, less a tenth of the time. It is evicted when the debt exceeds
the estimated cost of the eviction by 4 s, and the forecast leaves enough work to repay that cost. As in ski rental,
a wrong guess about the future then costs at most about as much as the right decision. It also gives the engine time to
shrink the member's share. The cost grows by a tenth of the elapsed time, so a steady waste below a fifth never evicts.

The first version kept a worker at 10% speed among 6 with stealing: 59.5 s instead of 32.9 s. It credited the worker with
a sixth of the work, although thieves did most of that. Its share of the CPU time is now used instead.

A worker that returns is admitted if its share of the remaining time exceeds the epoch and two levels. For one worker
among 600 that is almost never. The constants are estimates from the rebuilds above, not fitted on real machines.

The session timeout went from 2 s plus 3 intervals to 2.5 s plus 2, which is 4.9 s instead of 5.6 s on 600 workers. A
flat 3.5 s was rejected: after an interval of 1.2 s it would leave a stalled machine only 2 s.

## Waiting for lost workers

A run that had every connected worker ended for good when it ran out of memory, even if a third had been paused for 12 s.
It now waits up to 5 min while a worker is missing. Any attempt after a loss starts without checkpoints, because those
would keep the states on the survivors, and shards move only during the exploration.

## Suspicion, once an eviction costs a piece

A silent loss stalled all members for 3.5 s, which is most of what a loss now costs. A shorter session timeout would also close the sessions of a loaded leader, and give healthy workers a backoff. So the
session keeps its timeout, and a member whose heartbeat is 1 s late only leaves the epoch. In the simulation the next epoch starts within 1.7 s on 6 workers, and within 2.5 s on 600.

- A suspect that is heard again joins at once, and suspicion then pauses for 2 min. A machine or a network that stalls regularly costs one eviction.
- With over a third of the members late, nobody is suspected. My first version checked only that, and evicted the last third when the leader's links returned one by one. It now waits 1 s more.
- After the exploration a loss still repeats a liveness check, so only the session timeout applies.

The cost of an eviction no longer grows with the age of a run, and the straggler rule relied on that growth to forgive three stalls of 3 s. A debt now shrinks twice as fast as it grows. A worker with a
tenth of a core was evicted after 9 s, because its debt had to exceed the tolerance plus the cost; it is now the greater of the two.

A backoff grew with every loss within 20 min, which a preemptible machine meets in any long run. It now starts over once the worker has served for longer than its loss stalls all members.
The same time, 2 s for each member, replaces the fixed 60 s of the token workers' crash loops, so those that fail slowly get a backoff on a large cluster too.
