# A log in which 605 nodes vote

## Problem

A run must survive the loss of any third of the nodes, and a third of 605 can include all five
coordinators. So workers must vote and be able to lead. On the target machines a message costs 0.35 ms
of a single core. A round to 604 followers is 1,208 messages, or 0.42 s of the leader, and every entry
takes two rounds: one to store it and one to announce its commit.

Every node votes, instead of the minimum of 2 * floor(n / 3) + 1. With the minimum, the loss of a third
leaves a quorum only if every remaining voter answers.

## What failed first

The first cluster of 605 processes took 26 s to start, and then deposed one leader after another. We
guessed that 605 fsyncs on one disk were the cause. A profile showed two other causes:

| Share of all samples | Cause | Fix |
|---|---|---|
| Over 45% | rcgen's default key is P-384, for which ring has no assembly code | P-256 |
| 18%, on the leaders' one Raft task | openraft's quorum test compares every voter with every id, up to once per voter for each reply | A membership type that rejects a short list by its length |

Together they cut the start to 3.9 s. They were not timed apart. More faults appeared only on an
overloaded machine:

- Fixed timeouts deposed each leader before its first commit. They now grow, up to five times, while
  terms change often.
- A second candidate deposed the winner of an election that was still being counted. A poll now waits
  while any voter has just voted.
- A timeout on an overloaded leader counted against the relays, so it called its followers directly:
  975 and 1,323 messages a second in two runs, instead of about 105. Only a relay's own report now changes
  a route.
- A poll whose relays timed out called every voter directly. Hundreds of candidates then starved each
  other for over 30 s. Relayed calls no longer fall back, and workers' delays widen while no leader
  emerges.
- Without that fallback, the test that stops the first 8 nodes of a group hung: relays were tried in
  order of id, and their failures were forgotten before the ninth was reached. The order is now random,
  and a node that failed is tried last.
- With 38 nodes per core, the leader's one thread got too little time, and one start took over 40 s.
  The heartbeat interval and the lease now grow with the number of nodes that share a core.

## Design

- **Relays.** From 48 nodes on, equal requests for a group of 24 travel as one frame to one member, which
  forwards them and returns the replies together. A silent relay is replaced after 300 ms, and a node
  that its relay cannot reach is called directly. openraft still sees one call per follower. A model's
  text leaves the leader 26 times instead of 604.
- **Elections.** openraft's timer is off. Coordinators campaign first, in order. The delays of workers
  are exponentially distributed, so that about one starts before its poll postpones the others.
- **Formation.** The first entry lists every node of the cluster file, so there is one membership
  entry and not 600.
- **Handover.** A leading worker first handed over only when the queue was empty at a check every 5 s.
  On an idle cluster of 19 nodes that took 2.4 to 4.5 s (four runs, loaded machine), but under clients
  that kept the queue full a worker led for 30 to 70 s. It now hands over when the active run ends.
  Handing over during a run was rejected: a coordinator that keeps failing would interrupt it each time.

## Measurements

All on loopback, with the dev profile, on 16 cores at low priority. Other work held the load average at
60 to 160, so the times are upper bounds and the message counts are the reliable part. The variants ran
alternately, three times each. A commit is the whole `cancel` command, with its process start and
handshake; each figure is a run's median of nine. Failover is the time from the kill until `runs` answers.

| Variant | Leader's log messages per idle second | Messages per commit, with heartbeats | Commit, ms | Nodes killed | Failover, s | Commit afterwards, ms |
|---|---|---|---|---|---|---|
| 605 voters, relays | 110, 104, 106 | 174, 187, 186 | 116, 181, 186 | 201, with all coordinators | 6.9, 8.8, 7.1 | 433, 366, 365 |
| 605 voters, no relays | 2,316, 2,372 | 3,095, 2,934 | 162, 141 | The same | 6.5, over 20, 8.6 | 363, 382 |
| 5 voters and 600 learners, relays | 110, 106, 103 | 175, 171, 185 | 100, 97, 123 | The leader | 10.9, 3.3, 3.3 | 107, 82, 71 |
| 5 voters and 1 learner | 50, 49, 50 | 23, 24, 23 | 18, 19, 16 | The leader | 1.3, 1.3, 1.3 | 17, 18, 15 |

The run without relays that found no leader printed no other figure. We did not find the cause of the
10.9 s. Of a failover at 605 nodes, 3 s are the lease, and a worker waits at least 1.5 s more. With 201
nodes stopped instead of killed, one run took 6.8 s.

These runs precede the last two fixes above, so they had the 0.5 s heartbeat and 3 s lease that separate
machines get. A relay also doubled its 25 ms reply interval after each frame; it is now constant.

Relays make a commit no faster on loopback, where a message is cheap. At 0.35 ms a message, the counts
above mean 4% of the leader's core for heartbeats instead of 82%, and 0.06 s a commit instead of 1 s.
That is an extrapolation.

## Decision

The wide set with relays is the default. It costs the leader the same messages as five voters whose
workers learn the leader from the log, and about 1.5 times their commit latency.
`--voters coordinators` kept the narrow set, until [the members became fixed](replicated-log.md#members).

## openraft's pre-vote

`abandon_term` votes for a node that does not exist, which relies on the order of openraft 0.10.2's leader ids. We
tried `enable_pre_vote` as a replacement. The option affects only openraft's election timer, which is off, so the trial
also added a pre-vote request to the transport and called `elect(true)`. It ran the log's simulation test unchanged, and no
process-level fault test.

| Variant | 8 default seeds | 600 seeds, one run on six cores |
|---|---|---|
| Voter poll only | Passed | Passed in 91 s |
| With a pre-vote after the poll | Passed | Passed in 92 s |
| The same without `abandon_term` | Passed | Passed in 86 s |
| Either, with openraft's timer too | Passed | No result within the 110 s allowed |

The pre-vote was not kept, because it adds a round to each election and replaces nothing. Its answers have no
incarnation or generation, so recovery still needs the poll. It also does not make a leader without a quorum step down,
which is the second use of `abandon_term`. The third row shows that the simulation test does not check that step.
