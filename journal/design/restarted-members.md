# Members that restart with a wiped or old disk

Admission still works as described here. [The replicated log](replicated-log.md) replaced the recovery by a poll, and generations.

## Problem

Raft assumes that a disk never loses a write. Take five voters, with a result stored on A, B and C.
Restore A from last week's copy and pause B and C. Then A, D and E are a majority, elect a leader, and
the result is gone. A cannot detect this: an old disk looks like a clean restart. Yet after a power loss
every node looks like that, and the cluster must still come back.

## Options

| Option | Why not |
|---|---|
| A new Raft id for every start, which openraft recommends for wiped nodes | Each restart costs a joint-consensus change with a 605-node membership entry. After a power loss no old id is left to commit the change. |
| Each restarted node asks the others for their logs, as in Viewstamped Replication's recovery | A first start cannot be told from a wiped one, so 605 nodes would open 365,420 connections at every start of the cluster. Not built. |
| Admit a node once the leader has confirmed its leadership with a round of heartbeats | This was the first design, and it is wrong. C votes for B and is rolled back. A, D and E confirm the old leader A, which admits C. D's vote then makes B leader, while A commits with C and E. |
| Admit a node once the leader has committed an entry without it | Chosen. In that example D now holds an entry that B lacks, and refuses its vote. |

## Design

Every process draws a random incarnation. Until it is admitted it answers Raft's requests with that
number only. The leader commits one blank entry for all waiting incarnations, and sends each its
admission. A node votes once its log reaches that entry. Nothing about this is stored.

Without a majority of such confirmed voters, the candidate's pre-vote poll does the recovery, so it
costs one round and not one per node. With v voters and f a third of the nodes, a candidate with the
longest log may admit the voters that answered if one of these holds:

1. All v answered.
2. The confirmed answers, plus the restarted ones beyond the f that may be old, meet every majority.
   A wiped node counts for nothing, but uses up one of the f. After a full power loss this needs about
   five sixths of the voters.
3. v - f voters with a log have been without a leader for 20 s.

Rule 2 is safe however slow the other voters are. Alone, it would leave a cluster down for good after a
power loss from which a third of the machines never returns. Rule 3 treats the missing as failed, so it
loses an entry only if every member of a majority that stored it is missing or rolled back. We chose
that over a manual override, and `docs/operations.md` states it.

A first start is a recovery in which nobody has a log. The first version polled only the founding
voters. That let wiped founders form a second cluster beside nodes that were added later, so a
coordinator without a log polls every node in the cluster file.

## Old disks and changes of the nodes

An old disk holds an old list of voters. The rules above count a third of that list, but a third of the
current nodes may be rolled back. With 4 founders of 12 nodes, the founders are all voters of their old
list, so rule 1 lets them recover. They answered "the log has no run 2" for a saved result. Within a
third this needs a recovery quorum of an old list (two thirds of its voters, or half after demotions) to
consist of rolled-back, wiped and removed nodes: the cluster has grown by half, or removed nodes run again. A disk from between an
addition and the promotion of the added nodes has the same effect.

| Option | Why not |
|---|---|
| A candidate asks every node in its cluster file | This was the first fix. It fails when the added nodes are unreachable, or the file was not copied. |
| It also needs answers from a majority of that file | The file keeps removed nodes, so a cluster that has shrunk could never recover. An edited file proves nothing about the log. |
| `cluster add` refuses to double the cluster | It forbids a normal operation, and does not cover removed nodes. |
| A random id for each recovery, to tell a forked log from one that only lags | It detects a fork, but does not prevent one. [Unique terms](../bugs/log/saved-result-lost-after-slow-restore.md) do this beside generations. |
| Generations | Chosen. |

`cluster add` and `cluster remove` commit their change first, and then write its generation to the
cluster file. So the file is a lower bound on every current log, and it is kept outside the data
directory. Each node writes it too, so safety does not depend on the operator's copy. A node whose log
is below its file's generation never campaigns. For disks from before a promotion, a recovery needs
answers from a majority of the nodes that may vote, learners included.

Nodes whose log and file are both old, and that reach no other node, receive exactly the inputs of a
power loss before the change. Any protocol that recovers from that power loss elects a leader here. That
leader's term may exceed the current one, so Raft alone would let it overwrite the saved results. Every
request therefore carries the sender's generations, and current nodes ignore it. The forked log cannot
be repaired by truncation, because its entries are applied and its log ids may equal current ones. Its
node renames it and starts empty.

Generations were first counters. A fork that changed its own nodes could then pass the current number, and
its log replaced the current one. A generation is now the list of one random id per change. Ids derived from
the change would not do, because an operator with the old file is likely to add the same nodes again. If
two settled lists conflict, both sides ignore each other, polls included: an answer from the fork would
make every current candidate wait. Nothing in the logs shows which side is current, so the operator decides
by copying the cluster file. The lists grow by about 5 bytes a change, so they travel once in each frame and
not once for each relayed target.

That fix's test hung in 4 of 82 runs under load. Workers that resumed still took the restored node for their
leader, joined its scheduler, and then ignored the current leader's epoch, which had the same number. With
equal run ids too, they could have reported the wrong run's result. So a worker's session also starts with
its generations, and 0 of 184 runs hung. Comparing terms would not do, because the fork can have the same leader
in the same term.

A node first replaced its log without recording the generation that outdated it. Three restored founders
then restarted together with empty logs and the old file, and formed the old cluster again, 49 times in 31 s.
The node now writes its cluster file before it renames the log. The regression test depends on timing, and
failed only 1 of 8 runs without the fix.

A fork also assigns run ids again. The audit showed a waiting `check` that moved from the fork to the current
leader, and printed another model's "verified". Clients now name a run by a handle: its id and a checksum of
its key. Refusing clients with an old file would have failed every `wait` between `cluster add` and the copying
of the file. Ids from the clock would be unique too, but 13 digits long. A bare id that a user copies from the
fork can still select another run.

Before terms were unique, a node could not tell a forked log from one that only missed the change, so both were replaced. The first
draft fenced by the last committed generation. By reading, that can stop the cluster: followers that
lag by milliseconds would discard their logs when the leader fails just after the commit. A generation
now fences only once it is *settled*: every member that is up has stored it.

## Evidence

- A unit test enumerates confirmed, restarted, rolled-back and wiped voters for up to 7 voters, and
  every prefix of their answers. No candidate that lacks a committed entry proceeds under rules 1 and 2.
- The example above runs on real processes. With admission disabled, it fails within 3 s with "the log
  has no run 1". With admission, the client gets no answer until B and C resume.
- Four tests on real processes grow a cluster from 4 nodes to 12, stop the added nodes, and restart the
  founders: rolled back to before the addition, to before the promotion, wiped, and with the old cluster
  file. Each failed before generations. In a fifth, the restored founders make 9 changes against the
  cluster's 8. With counters, the added nodes discarded their logs.
- 48 seeds of the random fault test (the leader and one follower of 7 stopped, killed, wiped or rolled
  back, four times each) lost no run.
- 33 random partitions of a third of 9 or 60 nodes in network namespaces (two-way, one-way and full
  isolation, mostly with the leader) lost no run. That script is not in the repository.

## Pitfalls in the libraries

| Library | Finding | Handling |
|---|---|---|
| openraft 0.10.2 | A snapshot over a shorter log of a later term fails an assertion in `LogIdList::purge`. A unit test reproduces it. | The follower truncates those entries first, so the log can be compacted. |
| openraft 0.10.2 | A leader without a quorum never steps down, and its heartbeats would block recovery. | It votes for a node that does not exist, in its own term. |
| openraft 0.10.2 | A restarted leader campaigns at once, and a reverted follower log fails an assertion. | `enable_leader_restore` is off and `allow_log_reversion` is on. |
| redb 5 | After a process crash, a commit can be in the page cache only. | The file is synced when it is opened. |
| redb 5 | After one failed write it refuses all others. A follower that ignored a full disk while it stored the runs of a snapshot stayed up and never caught up. | Any failure of the store ends the node. |
| redb 5 | By its source, a file whose creation was interrupted can never be opened. | It is created under a temporary name. |

## Simulation

Most of the audit's findings were in this layer, and each took minutes of real time to reach. The layer now gets its
connections from a trait and its disk queue from its caller, so `turmoil` can run real members, with openraft and
redb, on simulated time. A seed takes about 0.4 core-seconds, and 10,000 seeds passed.

Two fixes were reverted to test the simulator, each on 300 seeds. Without generations, a stale leader reused run ids,
first in seed 26. Deferring to a learner passed every seed, until the generator also separated the other coordinators
from the one that loses its disk; seeds 11 and 92 then never recovered.

A seed does not replay exactly, because tokio wakes the receivers of a watch channel in an order that only an unstable
interface can seed.
