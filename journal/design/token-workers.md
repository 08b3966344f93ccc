# Token workers

## The problem

Every worker was a member of the log. It needed a durable disk, a fixed address and a consensus change to join or leave, which no autoscaling
group, preemptible machine or pod has. A worker should need one secret file and nothing else, and a leader should cope with 2,000 of them under constant turnover.

## Decisions

| Question | Options | Choice, and why |
|---|---|---|
| The credential | A bearer secret; a certificate of the cluster's authority | A certificate, so the handshake stays one mechanism. It lacks the members' name, so it opens only the scheduler and exchange services, and nobody accepts it as a member. The price: a cluster without `ca-key.pem` cannot issue tokens. |
| The token's id | A hash of the certificate; a name in it | A name. An ECDSA signature has a second valid form, so a holder could change the hash. |
| Revocation | Every member's file; a log entry | A log entry, which feeds the list that the file feeds too. The leader passes that list to its workers, which refuse links of a revoked holder. |
| The worker's id | Stored beside the segments, as first planned; drawn by each process | Drawn by each process. A stored id is duplicated by every machine image, and resolving that needs a protocol. It would buy little: checkpoints are offered by content in the first round of an epoch, whoever has them. The loss is that a worker in a crash loop has no backoff, so [the run has one](../bugs/scheduler/token-crash-loop.md). |
| Its address on `0.0.0.0` | The one that the leader sees; the source address of its route to the leader | The route's. Behind source NAT the leader sees the host, on which the pod's port is not open. |
| Finding the leader | The client service; a request of the scheduler service | The latter, so that a token never opens the client service. The answer waits up to 10 s for a new leader. |
| A leader that is cut off from the log but not from its workers | It closes their sessions; it tells them | It tells them, and they search while they keep the session. Closing would end every epoch whenever the quorum is lost for a second. |
| When to give up | At the first refusal; never; at a majority of refusals | A majority. One member may be upgraded first, or another cluster may have got its address. |

## Runs are named by handle

A log whose majority is rolled back repeats run ids and epochs, and a worker that outlives it must not report its old run's result for the new one.
The previous guard compared the worker's last term with the leader's history, and restarted the worker's process. That needed a log on the worker.

Now the fencing token of every message has a checksum of the run's handle and specification. So a result is accepted only for the very submission that it was computed for.
That leaves liveness: a worker ignores directives below its last epoch, and would ignore a rolled-back leader for ever. A leader that meets a later epoch than
its own therefore confirms its quorum. If that succeeds it cannot be a deposed leader, and the worker forgets its epochs.

## The scheduler under turnover

The protocol's simulation tests each change. The effects of the first and the fifth are read from the old code. The others were seen in one build with those changes reverted together.

| Change | Without it |
|---|---|
| A token worker's entry ends with its session. The last 1,024 backoffs are kept apart. | The count only grew, and with it every timeout. |
| A worker's timeout is that of its last acknowledgment, if that is longer than the current one. | When 1,990 of 2,000 workers left, the other 10 were all evicted, because their heartbeats were still 4 s apart. |
| Only a new peak of the worker count postpones a decision. | The cluster was never quiet, and a run that asked for more workers than exist never started. |
| A member is overdue only after its heartbeat interval. | From 1,250 workers on, the interval exceeds the 2.5 s after which a member counted as overdue, so a recovery waited for its deadline of three timeouts. This was a bug of large static clusters too. |
| [Exhausted runs](exhausted-runs.md) compare capacities. | Some worker was always new. |
| The width of a run is limited. | See below. |

### Width

Any loss ends an epoch, so a run on `w` workers stalls for a share `r * w` of the time, where `r` is the seconds of stall that one worker causes per second.
Its rate `w * (1 - r * w)` peaks at `w = 1 / (2 * r)`. The leader measures `r` over all token workers, idle ones included, so it knows the limit before a run grows.

The first idea was to keep the time between losses above several *recoveries*, with the measured recovery time. That feeds back: the rebuild is parallel work, so
a narrower run recovers more slowly, which narrows it further. Parallel work cancels out of the optimum, and `r` counts only detection and a second for the restart.
So no width helps a run whose single level takes more worker-seconds than a worker lives. My first test of the limit was such a run, and never ended.

In the simulation, with 5 of 2,000 workers replaced per second and a third of them silently:

| Run | Width | Progress |
|---|---|---|
| Started before the leader had an estimate | 950, then 876 | At level 21 after 60 s, and still after 120 s |
| Started after 60 s | 30 to 100 | 200 levels in 152 s |

A run normally narrows by not replacing its losses, which is free but takes about a worker's lifetime. Dropping members loses their states, so it happens only
after two minutes without a level. The two worst of twelve 10 s buckets are ignored, because a third of the workers that vanish together cause one stall, not hundreds.

## Measurements

Three coordinators shared one core, and the workers three others, on a busy machine with a development build (`opt-level` 2). Each figure is from one run.
1,900 workers ran in one process (`crates/cluster/examples/turnover.rs`), and 100 as processes of 6 MiB each, of which 3 per second were killed, terminated or stopped.
No run was active. Traffic is all bytes on loopback, with headers.

**The first attempt never formed a cluster.** The handshakes of 2,000 workers queued ahead of the log's heartbeats, the leader stepped down after 4.6 s, and then all workers searched again.
Three changes went in together, and were not measured apart: at most 8 handshakes of workers compute at a time, the interval of a worker's probes doubles, and a probe waits 10 s instead of 2 s for a new leader.
A profile then showed that the TLS library prefers P-384 for the key exchange, for which there is no assembly code.

| Key exchange | Replaced per second | 2,000 join | 99% back after the leader is killed | Leader's CPU | Traffic | Leader's anonymous memory |
|---|---|---|---|---|---|---|
| P-384 | 20 | 11.7 s | 12.6 s | 16 to 18% | 245 KiB/s | 67 MiB after 20 s, 72 after 180 s and 220 s |
| X25519 | 20 | 3.6 s | 4.6 s | 14 to 15% | 238 KiB/s | 54 MiB after 20 s, 56 after 60 s |
| X25519 | 100 | 3.4 s | 3.9 s | 21 to 26% | 715 KiB/s | 57 MiB after 20 s, 61 after 140 s, 62 after 300 s and 30,000 workers |

The status listed at most 2,011 workers, and took at most 0.11 s. About a sixth of the leader's time is the scheduler's tick, which walks the workers 50 times per second.

With 60 processes, of which one was killed, terminated or stopped every 2 s, 13 consecutive checks of 4,661,656 states all had the count and digest of one machine. As the estimate
filled, their width fell from 49 to 27, and their time from 35 s (8 to 15 s for the next four) to 6 s. That is no measure of the gain, because 60 workers shared three cores.

## What remains

- A liveness check hands nothing over, so a terminated worker waits 20 s and then counts as lost. A sole member leaves at once, and its run starts again elsewhere.
- A new leader needs 30 s for its first estimate of the turnover.
- A run on 4 of 2,000 workers has the failure timeout of 2,000, which is 10.5 s.
- A run that needs the memory of more workers than the limit keeps them, and may then never finish.
