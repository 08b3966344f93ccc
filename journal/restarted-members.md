# Members that restart with a wiped or old disk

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

Without a majority of such confirmed voters, the candidate's pre-vote survey does the recovery, so it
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

A first start is a recovery in which nobody has a log. The first version surveyed only the founding
voters. That let wiped founders form a second cluster beside nodes that were added later, so a
coordinator without a log now surveys every node in the cluster file.

Founders that were rolled back to before later nodes joined did the same with their old membership; see
`journal/review.md`. Every candidate now asks every node in the cluster file.

## Evidence

- A unit test enumerates confirmed, restarted, rolled-back and wiped voters for up to 7 voters, and
  every prefix of their answers. No candidate that lacks a committed entry proceeds under rules 1 and 2.
- The example above runs on real processes. With admission disabled, it fails within 3 s with "the log
  has no run 1". With admission, the client gets no answer until B and C resume.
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
| redb 5 | By its source, a file whose creation was interrupted can never be opened. | It is created under a temporary name. |
