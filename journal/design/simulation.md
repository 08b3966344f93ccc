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

The last needs a race after two counters are both high.

Those edits were not kept. `benches/defects.toml` has them rewritten from these descriptions, so their details differ, and nine more.
Nine served for tuning, and 13 were held out. The held-out ones ran once with 4 seeds before the [second tuning](#the-second-tuning), to see that
they can be found, and then only after it. [Measurements before version 0.4](measurements-before-version-0-4.md#simulation) has their results.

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

## The second tuning

Five tuning defects took from 2 s to a minute. The table gives the thousands of steps per finding, from runs of 4 to 6 s on 8 to 24 seeds.
Each row adds to the one above it. Most cells rest on fewer than 10 findings, so a factor of 2 is noise.

| Change | Version modulo 3 | Saturated mark | Aged records | Late resignation |
|---|---|---|---|---|
| Before | 651 | 4,053 | 38,303 | 16,422 |
| Half of the walks prefer values of parameters | 89 | none | 12,375 | 4,689 |
| Three in four do, and a walk ends after 16 returns to recent states | 24 | 2,439 | 5,573 | 1,514 |
| A continuation may be idle for 32 steps, not 8 | | | 3,491 | 3,029 |
| Two thirds of the steps continue; a return halves its action's weight; 32 returns | 114 | 4,835 | 1,811 | 2,861 |
| A value keeps the path that changes the fewest counters, not the shortest (chosen) | 32 | 2,680 | 1,194 | 2,143 |

The first change helps because defects need several steps on one document, which no weight of an action expresses. The second came from the
counts of the rules: 64% of the steps sent and dropped messages after the model's bounds were used up.

| Tried and removed | Result |
|---|---|
| Pairs of values of counters as features, which was the expected cure | Saturated mark 902 against 2,680, but aged records 2,414 against 1,194, and both Murphi defects took twice the time |
| Four fifths of the steps continue, before walks ended in cycles | 2 to 5 times worse |
| One step in 17 continues | Late resignation was never found |
| A changed counter prolongs a walk; continuing only from counters; replacing a value's node at random; other spreads of the weights | No gain beyond the noise |
| A suffix of fair actions before the test for a lasso | 368 against 309 on the liveness defect |

The test for a lasso fires every rule in every state. Restricting it to the last 32 states gained nothing by itself, but made it
affordable on more walks: one in 4 instead of 16 took the liveness defect from 309 to 158. One in 8 was chosen, as a compromise with models that
have only a safety defect.

The strategies of the final code, as findings of 12 seeds within 4 s:

| Strategy | Version modulo 3 | Saturated mark | Late version check | Rows not resent | Aged records | Late resignation |
|---|---|---|---|---|---|---|
| Uniform | 0 | 0 | 0 | 0 | 0 | 0 |
| Weights and preferences | 12 | 1 | 12 | 9 | 1 | 1 |
| Guided | 12 | 3 | 12 | 10 | 11 | 11 |

The saturated mark stays hard, and so does the held-out delayed commit. Each needs an action that is enabled all along to wait for one late moment.

The tuning cost about a tenth of the steps a second: 407,000 and 422,000 against 457,000 and 476,000 on the nine benchmark specifications, in runs of 5 s.
Ranking an action's instances once per walk then took the walker's own share of the time from 49% to 34% on the specification where it was greatest.
The final code takes 407,000 to 438,000, and TLC 50,000 (traces times their mean length, over 60 s), both on a loaded machine.
So the ratio is 8 to 9, and misses the target of 10. Most of the time goes to trying disabled rules one by one.

## Mutating paths

The saturated mark needs a crash to remain when a counter is high, and the delayed commit needs a message to wait. The delayed commit served in
these trials, so it is now a tuning defect. Findings of 16 seeds within 3 s:

| Change | Saturated mark | Aged records | Late resignation | Delayed commit |
|---|---|---|---|---|
| None | 3 | 15 | 11 | 1 |
| Some actions wait for a random number of steps, and then fire first (three settings) | 0 to 2 | 15 to 16 | 12 to 13 | 0 to 4 |
| Replay a path of the archive without a random step and the later ones of its rule | 13 | 16 | 15 | 2 |
| The same, and a step that changes a counter is 16 times as likely to go | 16 | 16 | 15 | 2 |
| Omit only that one step (chosen) | 16 | 16 | 15 | 4 |

Waiting was the expected cure, but it must guess the action before the path is known. A replay costs the length of its path, so mutations get a
third of the steps instead of a share of the walks. They slow the shallow version modulo 3, from a median of 0.5 to 0.9 s.

Five new held-out defects were written before any result of these trials was known, and ran only afterwards. Four were found by every seed. No seed found the fifth, a version
check modulo 5. It was removed because by inspection it is unreachable: only the 3 edits can change a version under one lease.

All 16 held-out defects are found by 20 of 20 seeds within 10 s, and the delayed commit by 8. `check --deadline 20s` on 4 threads gives the walks 4 s. It
misses the delayed commit and `late-release-wakes-nobody`, whose median is 2.7 s.

## Disabled rules

Trying disabled rules looked like half of the time. Thousands of steps per second of processor time, with the versions sharing one core:

| Version | Nine benchmark specifications | Three commit specifications |
|---|---|---|
| Before | 569 | |
| A rule stays disabled until a bit changes that its tree has read | 565; 569 after tuning | 0 to 26% more |
| Before, in another run | 538 | |
| Selecting the action without branches, and no continuation from a state without steps | 544 | Equal |

The cache needs an order of the rules that does not depend on it, for which exponential variates were hashed from the step and the rule. That and
the tracing of the reads cost what the cache saved, so it was removed, as was the selection without branches.

The final code takes 741,000 steps a second with link-time optimization, in one run of 20 s per row with compilation. TLC takes 63,000 and 65,000 after its
first 20 s, on one core and with its stuttering steps. The ratio is 11 to 12, and from 5 to 30 by row. A third of our steps are now replays, which select no rule.
Before them, in runs of 5 s and without link-time optimization, the ratio was 9.6.

## Other walks

The planner and the TLA+ layout sampler have random walks too, and do not use this walker. The planner walks the rules of the symbolic
model, which for TLA+ are learned alternatives that the executable model lacks. The sampler walks a graph of values before any layout, and
so any executable model, exists. What the three have in common is the line that draws the weights, and an interface for it would be longer.

## Shrinking

Removing runs of steps, and skipping those that become disabled, cannot remove an action whose steps alternate with the needed ones:
675 steps became 568 where 321 suffice. Removing one action at a time fixed that. Four of the library's 37 defects were then still over
1.5 times the shortest for some of 20 seeds, because the walk had met the defect in another way. Further walks that are bounded by the
current length, and a bounded breadth-first search, brought all within it. The outbox's deep defect at 4 updates keeps 63 steps, and its shortest
schedule at those bounds is unknown. After the second tuning, the worst of 20 seeds on the 37 defects has 1.08 times the shortest length.

## Many members

Shared queues and stealing would make the result depend on timing, or need a ledger. Instead batches are striped over the threads, a round
is a time slice, and a report holds counts. With a number of walks, a batch's counts are added only once all earlier batches are finished,
so the members agree on a prefix, and a new epoch continues after it. Killing 6 of 16 workers in a run of 823,256 walks changed neither its
schedule nor its counts, nor did it in one of 776,439 walks after the second tuning. A slow member delays the end of such a run, because its stripe is not redistributed.

## Beside a search

Idle-priority threads on all cores would need no accounting, but they count against a container's quota and ignore `--threads`. So the walks
earn 5% of the elapsed time. With several members they also get the lowest priority, since a late member delays every other.
Their violation travels in front of the round's reports, so the engine does not know of it.
