# Level-synchronous search, and one state machine on every member

## Problem

Counts, schedules and depth bounds must not depend on timing, and a verdict must rest on evidence rather than
on idleness. Asynchronous distributed search gives neither. Its argument against barriers is their cost, which
a prototype measured on one-core machines, before any product code:

| Nodes | Bytes per node | Direct all-to-all, ms | Two-hop grid, ms |
|---|---|---|---|
| 16 | almost none | 4.4 | 3.0 |
| 300 | almost none | 105 | 24 |
| 300 | 4 MiB | 172 | 145 |

With 57 levels and a grid, barriers cost about 2 s. That is affordable, so the search is level-synchronous.

## Departures from the first design

**Duplicate detection is delayed.** The first design inserted successors as they arrived. Here every successor,
even one for the same shard, waits in an inbox until the next round. A shard is then visited once per round by
one thread, without locks. After a round the visited set holds exactly the closed levels, so a consistent cut
needs no work. Spilling is the same algorithm with the shard read from disk. The price is memory for one
level's successors.

**No coordinator drives the levels.** The barrier is an all-reduce of the members' reports, so every member
can run the same state machine on the same input. Recovery, rebalancing, liveness and the walk back from a
violation are further steps of that machine. The cluster layer knows only rounds, batches and epochs, and one
machine runs the same code with one member.

**Recovery is ordinary levels.** The shard map records how many levels each shard holds. A level sends only
to shards that lack the next one. That one rule covers a lost node, a second loss during recovery, lagging
checkpoints after a power loss, and a dictionary overflow.

**Narrow levels run in one shard.** Sixty-four shards for 100 states would cost more in bookkeeping than the
states do. Two alternatives were rejected on paper. Restarting at full width repeats a long narrow prefix with
barriers. Computing the prefix on every member saves about 0.5 s on 600 nodes, but needs a second mechanism.
The single shard is instead transferred like any hot shard. A search never narrows again, so a long narrow
tail pays a barrier per level.

## What the fleet showed

`typical`, safety, on 600 one-core machines, took 8.8 s in the best of three runs. The mean member computed for
1.0 s. The slowest member of each round added up to 6.8 s, and the rest of the barriers to 1.8 s. So the
bottleneck is not the network, as the prototype's roofline assumed, but waiting for whichever of 600 virtual
machines is slow in that round. That is also why 128 workers are as fast as 600.

| Variant, one run each unless stated | Seconds |
|---|---|
| Default: three-dimensional grid, stealing by measured cost; three runs | 8.8, 9.7, 11.3 |
| Two-dimensional grid; two runs | 7.8, 8.8 |
| No stealing | 7.3 |

The default runs came first, and times fell from run to run, so these differences are within the drift. Stealing
switched itself on in some levels and showed no gain on this model. A direct all-to-all was not run at 600.
Widening costs 0.5 to 1.2 s, because one member encodes every early state.

`stretch` had never been counted. It has 73,895,210,474 states, and took 59.5 s. With 201 of the 605 machines
destroyed at about 30 s, it took 110.6 s against a target of 105.2 s. The next leader was elected at 43 s, and
rebuilding, during which no new level is explored, lasted until after 63 s. Spreading the same work over two thirds
of the machines alone accounts for 89 s.

A first attempt to time recovery on 24 separate machines gave no figure. `typical` with `--por none` was expected to
take 60 to 90 s there and took 148 to 154 s, so the measurement's time limit ended the runs with faults. The figures in
`docs/performance.md` of commit `b8ecdee` come from pinned workers on one machine instead.
