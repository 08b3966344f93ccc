# Simulation

## Problem

A counter that wraps around only at large bounds hides its defect beyond the depth that a breadth-first search reaches.
`check` found none of five such defects in minutes, and TLC's simulation found each in seconds.

All figures are from one thread of a machine that others loaded at the same time; equal runs differed by up to 1.5 times.
Times include parsing, compilation, shrinking and replay.

## The defects

Ten defects were written into a TLA+ commit specification with 3 processes, 4 documents, 8 waves, 7 epochs and 3 crashes. Five served for
tuning: an epoch that wraps, a full outbox, a version that is compared modulo 3, a saved high-water mark that saturates, and an
acknowledgement that is one too wide. The other five, and a sequence number that wraps, were not used for tuning.

| Held-out defect | `simulate`, median of 20 seeds | `tlc -simulate -depth 200`, median | Steps of the schedule, ours and TLC's |
|---|---|---|---|
| Sequence number wraps | 0.33 s | 5.5 s | 24 and 35 |
| A buffered row is acknowledged | 0.44 s | 7.7 s | 45 and 129 |
| Compaction repeats a row | 0.47 s | 10.1 s | 59 and 153 |
| No fence after the third crash | 0.48 s | over 20 s; 1 of 20 seeds | 32 |
| A hand-over reuses a token | 2.7 s; 18 of 20 seeds within 8 s | over 20 s; none of 6 seeds | 39 |
| An index leaves its table | 0.87 s | over 20 s; none of 6 seeds | 40 |

`check --deadline 20s` on 4 threads returned all six, and announced five at 2 s and one at 6 s.

Two more defects were written after all tuning. With 20 seeds each, and TLC confined to one core:

| Defect | `simulate`, limit 8 s | TLC, limit 12 s | `check --deadline 20s` |
|---|---|---|---|
| Sequence number wraps, again | 0.43 s | 4.4 s | Announced at 3 s |
| A sequence number is reused behind a backlog | 0.55 s | 2 of 20 seeds | Announced at 2 s |
| No version check from version 3 and token 4 on | 7 of 20 seeds | None | Not found |

The last needs a race after two counters are both high. Guidance rewards single values, not pairs; pairs are not tried.

## Choosing a step

A step fires rules in a random order until one moves, because most successors would be thrown away. It draws an action first and then an
instance, so an action with many parameters does not drown the others. Native code names its candidate rules from the fused guards.

On the nine TLA+ benchmark specifications that gives 0.43 to 0.47 million steps a second by geometric mean, over 4 s with compilation.
TLC takes 45,000, over a minute and with stuttering steps. The ratio is about 10, within the noise of the target.
With less load on the machine it was 14: 796,000 against 55,000, for which TLC had two cores and its last 5 s of about 20 were taken.
The rows range from 6 to 30 times.

Transition tables were expected to raise that, and did not. They pay for a batch of states, and a walk has one: asking them for the enabled
rules gave 0.33 million steps a second against 0.51 for the decision trees, and 0.41 if asked only while evaluations were rare. Three
specifications that earlier ran as native code took 2 to 3 million. Advancing 64 walks in lockstep would suit the tables, and is not tried.

## Choosing a walk

| Strategy, 8 seeds of 8 s | Version modulo 3 | Saturated mark |
|---|---|---|
| Uniform | 7 found, median 4.9 s | none |
| Weights that vary by walk | 8, 0.9 s | 3 |
| Weights, and 7 of 8 walks continue from a rare value | 5, 6.3 s | 1 |
| Weights, and half of the steps continue from a newest or rare value (chosen) | 8, 1.9 s | 3 |

The other three tuning defects took 0.3 to 0.5 s with each of the first three strategies.

The first guidance was worse than none. The rarest values are noise, such as a hash or the bytes of an overflow area, and a deep state has
used up its crashes and edits. It also failed on what guidance is for: a lock with 40 positions of 4 keys stayed shut for 140 million steps.
Taking the newest value of a random part, short continuations and batches of 4,096 instead of 1,024 walks together opened it in 40,000 to
130,000 steps. A counter to 200 that a crash resets then took 3,000 to 5,000 steps, against 100,000 to 250,000 with weights alone. Guidance still costs a shallow race
the half of the steps that it takes; that is the price of the lock.

Tried without a gain beyond the noise of 8 seeds, and removed: weights that suppress a few actions a thousandfold, new weights in the
middle of a walk, a new archive every 32 walks, and preferring the path with the fewest distinct actions.

## Shrinking

Removing runs of steps, and skipping those that become disabled, cannot remove an action whose steps alternate with the needed ones:
675 steps became 568 where 321 suffice. Removing one action at a time fixed that. Four of the library's 37 defects were then still over
1.5 times the shortest for some of 20 seeds, because the walk had met the defect in another way. Further walks that are bounded by the
current length, and a bounded breadth-first search, brought all within it. The outbox's deep defect at 4 updates keeps 63 steps, and its shortest
schedule at those bounds is unknown.

## Many members

Shared queues and stealing would make the result depend on timing, or need a ledger. Instead batches are striped over the threads, a round
is a time slice, and a report holds counts. With a number of walks, a batch's counts are added only once all earlier batches are finished,
so the members agree on a prefix, and a new epoch continues after it. Killing 6 of 16 workers in a run of 823,256 walks changed neither its
schedule nor its counts. A slow member delays the end of such a run, because its stripe is not redistributed.

## Beside a search

Idle-priority threads on all cores would need no accounting, but they count against a container's quota and ignore `--threads`. So the walks
earn 5% of the elapsed time. With several members they also get the lowest priority, since a late member delays every other.
Their violation travels in front of the round's reports, so the engine does not know of it.
