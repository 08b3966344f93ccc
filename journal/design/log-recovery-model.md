# A model of the log's recovery rule

## Problem

One faulty node of three could lose an acknowledged submission. A candidate polled the logs of the others and then trusted them, but a poll
promises nothing, so a commit could fall between two answers. Dozens of fault tests had passed. The first replacement for that rule failed too, in a
prototype model, which omitted the 20 s rule, delayed requests, partial replication and snapshots.

So the rule has a model, [`models/LogRecovery.tla`](../../models/LogRecovery.tla), which fleetcheck checks in CI. **Change the rule and the model together.**

## How it is modelled

| Subject | Choice | Why |
|---|---|---|
| Delayed and partial requests | Any prefix of any leader's log can arrive at any time, also after that leader is gone. | It covers every set of messages in flight, with no variable for the network. |
| Replies | A request and its reply are one step, but the sender keeps the reply across its author's restart. | A forgotten promise is the danger. |
| Snapshots | A committed prefix | A correct installation adds no state. `LeadersHoldEveryCommit` shows that no request conflicts with one, so a member that stops on such a conflict never does so within the fault model. |
| Old disks | Any log that has existed, even one that was truncated since | The prototype allowed only a prefix of the current log. |
| The second question of a round | One instant | A term only grows within an incarnation, so two equal answers enclose that instant. |
| The 20 s | A poll whose silent members, together with the old disks, are at most a third | It is the only assumption about time, and it holds for one step. |

The first version counted replies with flags, like the prototype. The code uses permits and lets admitted members acknowledge, so the model was rewritten to follow it.

## Results

Counts are orbits of the members. Initial states have any members unconfirmed, in addition to the restarts.

| Members | Old disks at a time | Terms, entries, restarts | 20 s rule | Verified states |
|---|---|---|---|---|
| 3 | 1 | 2, 2, 2 | No | 320,253, in CI, and equal in TLC |
| 3 | 1 | 2, 1, 1 | Yes | 301,359, in CI, and equal in TLC |
| 3 | 1 | 2, 2, 3 | Yes | 14,124,278 |
| 3 | 1 | 3, 1, 1 | Yes | 5,826,399 |
| 3 | 1 | 3, 2, 3 | No | 15,120,402 |
| 3 | 1 | 3, 3, 1 | No | 9,976,162 |
| 4 | 1 | 2, 1, 2 | Yes | 7,426,683 |
| 4 | 1 | 2, 2, 2 | No | 2,991,850 |
| 5 | 2 | 2, 1, 2 | No | 1,609,702 |
| 5 | 2 | 2, 1, 1 or 2 | Yes | **A violation**; see below |

Each took under a minute on three cores. `models/protocols.toml` has the bounds of each defect, and six witnesses: an old disk votes after a power loss, a forgotten vote
elects, a commit needs the 20 s, a former leader's request reaches an old disk, an admitted member holds a part of the log, and a snapshot replaces conflicting entries.

| `Defect` | What it does | Steps to a leader without a commit | To a lost commit |
|---|---|---|---|
| `raft` | A restarted member trusts its disk. | 9 | 11 |
| `self` | An unconfirmed member starts an ordinary term, in which it counts itself. | 9 | 11 |
| `poll` | The rule of 9e36f784 | 12 | 14 |
| `election` | The election confirms its voters. | 13 | 15 |
| `once` | One reply of any incarnation counts. Four members. | 14 | 17 |
| `refusal` | After 20 s, a member with a longer log counts as missing. | 10 | 12 |
| `term` | After 20 s, a member with a higher term does. It then wins with a vote that an old disk has forgotten. | 10 | 12 |
| `timer` | The 20 s count for an incarnation that started after them. | 10 | 12 |
| `incarnation` | A delayed admission applies to the next incarnation. | 13 | 15 |
| `partial` | The acknowledgement of an earlier entry counts for the first entry. | 12 | 14 |
| `snapshot` | A snapshot replaces a log that extends it. | 10 | 12 |

`refusal` and `term` show that the 20 s rule does rest on the poll, although the other quorum does not.

## The limit of the 20 s rule

After 20 s, any *N* − *F* members are a quorum, where *F* is a third. The rule assumes that the others have failed, but one of them may have answered the poll and
only be late afterwards. With 5 members and *F* = 2:

1. Leader A has an entry that B acknowledged. B is wiped, and A is paused.
2. B polls. C, D and E answer, and none has the entry. D and E elect B, and C's vote is late.
3. A resumes, and sends the entry to C. With B's old acknowledgement, it commits. B leads without it.

That takes one silent member, *F* − 1 old disks and *F* − 1 late members, so it needs 2*F* − 1 to be a majority. That holds for
9, 12, 13 and 15 or more members; with 9, the model follows that schedule in 21 steps. **There, a member that is late for a recovery counts among the failed third.** The first entry's quorum has a like schedule of 12 steps.

The safe alternative lets only silent members reduce the number of possible old disks. An earlier version of the model verified it with 3 members. It was not adopted, because a member that
answers polls but never stores an entry, as on a full disk, would then block the recovery for ever.

The unrestricted check of 5 members had not reached this schedule after 40 s, and 147,094 random walks missed it. I derived it by hand, and confirmed it with all members confirmed at the start, and one
poll after a wipe. With 6 members and *F* = 2, that search was stopped after 11 million states without a violation. So the rows with 3 and 4 members say little about what only larger clusters can do.

## Guesses that were wrong

- **A member must hold its admitting entry before it votes.** Confirming it with any part of the log lost nothing in the first version, with 3 members and up to 3 entries. A majority without it holds that entry, so it
  is merely a lagging member. The wait stays, since the promise is that a node catches up before it votes.
- **An admitted member must refuse the leaders before its admission.** Allowing them lost nothing with 3 members and 2 restarts, so that is no planted defect. It stays too.
- **The second question is needed.** With permits it was not, at 20,591,447 states of 3 members and 5,507,953 of 4, without the 20 s rule. The poll is the first answer and the vote the second, provided
  that only permitted incarnations count. The code keeps the question. `once` therefore removes the permits as well.

## The code against the model

I read `crates/cluster/src/raft` at 1339876e against the model. One rule was missing from the model: the 20 s may end between the election and the first entry, without another poll. It is there now. These differences remain:

| The code | Effect |
|---|---|
| Counts empty disks apart from old ones | Equal up to *F* of them, and stricter beyond |
| Skips a longer log whose member reports that it is isolated | That member counts as failed. |
| Is silent while it opens its log | After 20 s, it counts as failed. |
| Forms a cluster from empty members, after 2 s, and migrates old logs | Not modelled |
| Serves reads, hands leadership over, sends entries before its own flush, and sends a snapshot's rows before the snapshot | Not modelled |
