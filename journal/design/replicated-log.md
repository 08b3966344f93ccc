# The replicated log: fixed members, and recovery by granted votes

This is the current design. [Restarted members](restarted-members.md) and the [bug records](../bugs/log) describe what it replaced.
[Architecture](../../docs/architecture.md#the-log) defines the terms.

## Problem

Two things showed that the design was the limit.

**One faulty node of three lost an acknowledged submission,** in 5 of 5 runs. A candidate polled the members. A witness answered, and then
stored an entry, which the leader acknowledged. The leader restarted with an empty disk and answered the same poll. The poll now seemed to
prove that the candidate had every commit, so it admitted the wiped node, and those two were a majority. The answers to a poll promise nothing.

**Each fix of a restore caused the next bug.** From e242e8c to 9e36f784, `raft/` grew from 4,060 to 7,190 lines, and the function that
decided an election read 16 fields of each answer. The code guessed four things that an operator should state: whether a log is a backup,
whether empty disks are a new cluster, who the members are, and which fork wins. The inputs of a restore can equal those of a power
loss, so no rule is right in both cases.

## Recovery

With N members, F = N / 3 may have an old disk. A set with c confirmed members, r restarted ones with a log and w empty ones is a
*recovery quorum* if it is a majority and c + max(0, r - max(0, F - w)) is at least N / 2. Then every majority that committed an entry
has a member in the set whose disk is current. After a power loss that takes five sixths of the members.

1. The poll fixes the *electorate*: the incarnations whose log is not longer than the candidate's. Each request of the new term carries a
   *permit* for that incarnation, which holds for that request only.
2. The transport withholds all granted votes from openraft, those of confirmed members too, because openraft counts the candidate itself.
   Once a recovery quorum has granted, the candidate asks it again. If the same incarnations are still in the term, the votes pass.
3. The acknowledgements of the first entry wait in the same way. Its commit admits the electorate, and the rest of the term is plain Raft.

A confirmed majority needs none of this, so an ordinary failover is unchanged.

| Option | Result |
|---|---|
| Trust the poll | The loss above |
| Count granted votes, and let the election admit the voters | The [model](log-recovery-model.md) loses an entry in 13 steps. |
| Count votes and the first entry, but ask once | A loss in 17 steps with 4 members. With permits the model found none at its bounds, because the poll is a first answer. The second question stays: it costs one round trip, and does not depend on those bounds. |
| Let every entry commit by a recovery quorum | Safe in the model. But every acknowledgement and heartbeat would pass through the barrier, and reads would need a rule of their own. |
| Let openraft commit the first entry early, and only withhold the leadership from clients | Not built. Members would record that commit, and a legitimate later leader would look like a fork. |
| The two rounds above | Chosen |

**The grace period.** Five sixths would leave a cluster down for good after a power loss from which a third never returns. So N - F members
with a log that have had no leader for 20 s are a quorum too. Everything outside it then counts as failed, which needs three safeguards: the
candidate defers to any longer log that answers, its term exceeds that of every answer, and a participant that refuses with a longer log aborts the recovery.

A stricter rule was proposed, in which only silent members count as failed. It lets one member that answers polls but never stores an
entry, as in a restart loop on a full disk, block the recovery for ever. So a late member counts as failed too. The first draft also let the grace
run on from the poll. A paused candidate could then have outwaited a commit, so it now runs on only during the second round.

Two faults of links could keep a recovery from ever starting, and an independent, model-run test found both. A member with the longest log counted an empty
member among those that it reached, so all deferred to it although it could not win. It now reports itself as isolated unless its answers could be a quorum. And a leader that could
not admit a member handed over to one that needed the grace period, and was elected again before that had passed. After a second handover within a minute, it now abstains for the grace period.

The shortcut "all members have answered" is gone. It resumed from one lagging log among wiped nodes, and reused ids without a word.

## Members

The members are the nodes of the cluster file, all vote, and nothing rewrites the file. The state machine hands openraft that set at every
start, so no entry holds a membership or an address. That also removed the forged first entry: the first leader is elected on empty logs.

| Option for changing the members | Why not |
|---|---|
| Raft's membership changes | An old disk then holds an old list of voters. That needed generations in the cluster file, which needed restore ids, which needed marker files and clocks. |
| Demote dead voters | It is a membership change. Without it, the cluster stops once half of its members are dead. |
| Only coordinators vote | A third of the disks can then be a majority of the voters. Token workers give the same saving without weakening the promise. |
| Seal, back up, and restore into a new cluster | Chosen. It takes a pause. |

**Only a client creates a log.** `cluster init` writes the file `bootstrap`. A client that finds it says so while it looks for the leader, and deletes it
once one answers. A member remembers that for 5 s, and reports it in polls. It has no effect if any answer knows a committed entry. There is no separate
command, because any client command had to do it for the documented set-up to keep working. A stray copy of the file is the remaining risk. A node or client
that sees a leader deletes the copy in its directory, but an unused or read-only one would create a second log after a wipe of all disks.

**Revocation** is a list in the cluster file, which nodes read every second. A list in the log was the earlier design; an old disk then refused
current members. A minimum serial number per node was planned, but existing certificates have no ordered serial, and a fingerprint works for all of them and for clients.

**Forks** are detected, and never resolved. A member whose commits a leader lacks exits, and names `cluster restore`. The first draft exited
at once. The tests of suspended leaders showed by reading that one stale leader could then stop every member, so the leader must still prove its quorum by committing an entry.

## Migration

An old cluster file has no bootstrap file, so an old log serves as one. The members elect a leader on empty new logs. It collects the summaries of
the old logs, hands over to the holder of the latest, and that member commits its runs and then a closing entry. Until then no client is served.

| Option | Why not |
|---|---|
| Continue the old Raft log in place | The import commands and the membership entries would stay in the live state machine for ever, and the old log would not stay untouched. |
| Each member converts its log to a snapshot | An uncommitted tail cannot be truncated from a snapshot. |
| Elect by the old logs | A leader that fails halfway leaves a longer new log on members with an earlier old one. |
| The leader pulls the runs from the holder | It needs a paging protocol. A handover exists already. |

Old releases committed on as few as a third of the nodes plus one, or on most coordinators. So the migration needs all members, or after 20 s two thirds with a log
and those coordinators. A holder that has not taken over after 20 s counts as missing.

An independent, model-run test broke the first version of the migration in four ways:

| First version | What failed | Now |
|---|---|---|
| Select the log that holds the known commits of most members, and then the highest log id | Formats 1 and 2 record no commits, so one forked disk of five won. With equal terms, it even looked like a longer log. | A log also loses if most members and most voters have entries or handles that it lacks. |
| Name an old log in the status if its history differs | Equal log ids hid that fork, and a restored log stayed named. | Each member looks up the handles of its old log in the current one. |
| Take the removed nodes of a cluster file of version 1 from the member's own old log, or else count them as down | That is safe, but after every disk was replaced, no member could lead. | The current log records its members. A node that knows nothing asks a running one before it starts. |
| Only members compare their lists | Three founders of nine with the file from before the additions migrated alone, and served current clients. | A client refuses a node that lacks its generation or its nodes, and a node refuses a file that is older than its log. |

A second test found three more defects:

| Defect | Cause | Now |
|---|---|---|
| One fork with a snapshot beat five logs without one | A snapshot is the only record of commits in formats 1 and 2. The fork held the known commits of six logs, and the others those of five. | Being outvoted decides first. |
| A fork that had purged the common entries looked like a longer log | A summary had only the last 64 handles. | It has all handles, which the member stored anyway. |
| A deposed leader's slow attempt continued in its next term, and undid a deletion | Its commands are idempotent only until clients are served. | An attempt ends with its term. |

That was the third fix to the selection, so the rule was reviewed. Its three criteria are now ordered by the strength of their evidence. A log that most members and voters outvote
may lack a commit, and a log that all have answered and few outvote holds every commit of a majority. Known commits are only a lower bound, so they decide only among the rest, as when
lagging members keep the current logs below a majority. The last log id is Raft's rule, which holds without a fork. Ranking by the fewest rivals alone would be simpler, but two copies
of a superseded tail would then beat the only copy of the latest log. A fork that most members do not contradict can still win. The status then names the other logs.

The old log first kept the name `log.redb`, beside a new file. But the manual had told users to back up by copying `log.redb`, and such a job would have kept
succeeding with a frozen log. The first start now renames it. redb cannot open the file of a killed process without writing, so its owner is read through an overlay that keeps writes in memory.

Founders with old disks and the old file exit once a member shows a later list of at least twice their size. Exiting for any later list would let one old disk, from before a
restore that has undone a removal, stop the cluster. Below twice the size, a third cannot be a quorum of the old list.

## Evidence

- The reproduction of the lost submission passes on real processes.
- Four planted defects each fail the log simulation: trusting the poll (8 of 8 seeds lose a run or fork), asking once, committing the first entry by a
  majority, and no grace in the second round.
- 300 further seeds of each seeded scenario of recovery, forks, old disks and failed links passed, except 4 of the test of the second question. Seeds do not replay
  exactly. In the one that failed again, the second voter had voted before the test held its link, so the election was valid. The test now checks that precondition, and those 300 seeds pass.
- Migrations from the binaries of the four releases kept every run, with a lagging third, wiped and missing members, half of the nodes removed, a return to the old
  release, and six kills of all nodes during the migration. They took 0.4 to 1.8 s with up to 153 runs, and 21 s with a third missing.

Seconds on 4 shared cores of a busy machine, three alternating runs each. The old binary is a release build, and the new one a development build.

| Members | Build | First start | Restart of all | Failover |
|---|---|---|---|---|
| 7 | 9e36f784 | 0.10, 0.10, 0.19 | 1.54, 1.56, 1.58 | 1.57, 1.58, 1.54 |
| 7 | This design | 0.12, 0.32, 0.16 | 1.55, 1.60, 1.63 | 1.53, 1.55, 1.57 |
| 120 | 9e36f784 | 1.87, 1.16, 0.91 | 5.84, 5.77, 5.79 | 5.53, 5.27, 5.61 |
| 120 | This design | 1.33, 0.95, 1.24 | 5.57, 5.72, 5.66 | 5.48, 5.43, 5.62 |

The timeouts dominate, so the two extra round trips do not show. 600 members were not measured.

## Size

Without its simulation, `raft/` went from 7,190 lines to about 5,640. The goal was the 4,060 of e242e8c, and it was missed. Without unit tests the
three figures are 6,300, 5,020 and 3,650. The deleted mechanisms were replaced or outweighed by these, which e242e8c lacks:

| Lines | What | Why it stays |
|---|---|---|
| 420 | The migration | Old clusters must open. |
| 330 | Recovery by votes, beyond the old poll | The fix above |
| 270 | Unique terms and the detection of forks | Without them, a rolled-back majority overwrites saved results. |
| 210 | Handovers of a leader that workers or clients cannot reach | Each has a fault test. |
| About 400 | Slow and stalled disks, large messages, and snapshot transfers that survive a restart | Likewise |

## Rolling upgrades

They are not built. Nothing here depends on equal builds except the handshake in `net/handshake.rs`, where a version of the log's protocol can replace the build id for the log service.
