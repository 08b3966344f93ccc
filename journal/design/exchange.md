# The exchange: one message per link and round

## Problem

A prototype's measurements on one-core machines put a message at 0.35 ms of CPU and a byte at 25 ns. On
600 such machines a level of `typical` is about 5 ms of computation, and a run has 60 to 200 rounds. A
direct all-to-all is 599 messages per node, or 210 ms per round. The first design added a separate tree
for barriers and ledger sums, which costs further messages and two more traversals per round.

## Design

Members form a grid, and a batch corrects one coordinate per stage. The last message on each link is a
marker that carries the merged report of every member whose batches the link carries. The same messages
are therefore the data, the barrier and the all-reduce. Batches for one next hop are coalesced with the
marker, credit rides on messages in the reverse direction, and both directions share one TCP connection.

For any member count, the last slab of the grid is incomplete, and the member one slab below a missing
cell acts for it. A unit test checks every route, and that each report is merged exactly once, for 1 to
70, 101 and 600 members in 1 to 4 dimensions.

Messages that a worker sends per small round, counted in the simulator:

| Workers | Direct | 2 dimensions | 3 dimensions | Leader's messages, whole 2-round run |
|---|---|---|---|---|
| 64 | 63 | 14 | 9 | |
| 1,000 | | | 27.0 | 4,003 |
| 10,000 | | | 61.7 | 40,003 |

The leader's 4 messages per worker are the session's start and the assignment. It sees none per round. On
600 real processes, `medium` took 1,949 messages on one sampled worker, about 32 per round: 23 links,
plus steal requests and keepalives.

## How many dimensions

Each dimension saves messages and forwards most bytes once more. Estimated network seconds per node for
120 rounds and 7 GB of batches in total, which is `typical` at an assumed 2 bytes per state.
These come from the two unit costs above; they are not measurements.

| Workers | Direct | 2 dimensions | 3 dimensions |
|---|---|---|---|
| 32 | 6.6 | 9.4 | 11.2 |
| 64 | 5.3 | 5.4 | 6.5 |
| 128 | 6.7 | 3.4 | 3.8 |
| 300 | 13.1 | 2.5 | 2.2 |
| 600 | 25.4 | 2.5 | 1.7 |

The first thresholds, 16 and 200 workers, were a guess that ignored the forwarded bytes. They are now 32
and 250: below the crossover for large runs, because small runs favour more dimensions. `--grid-dimensions`
overrides them. Selecting per round, from the previous round's bytes, would gain at most a few seconds at
mid sizes and needs the links of two grids; it was not built.

## Flow control

A link has a window of four packets. A forwarder returns credit only while the queues of all later stages
are within their limit, and batches move to strictly later stages, so waits cannot form a cycle. A credit
message of its own is sent only when half a window is owed. The simulator checks the bound, and the
absence of deadlock, with 200-byte packets on 1 to 29 workers in 1 to 4 dimensions.

## Stealing

A member that has finished asks its grid neighbors for chunks, and sends its markers only after each has
refused. Nothing tracks a stolen chunk: the thief's report counts it, so the barrier waits for it and the
ledger notices its loss. Asking one neighbor at a time would take 23 round trips in a balanced round, and
asking all at once takes more chunks than the thief can expand. The number of concurrent requests therefore
doubles with each wave of refusals. A request or a marker from a neighbor counts as its refusal.

With 80% of each level on one of 8 workers, a simulated run takes 19.1 s without stealing and 3.0 s with it.
The ideal is 2.75 s.

## Start of a run

Epoch numbers contain the leader's term, so they are unique without the log. The leader sends assignments
while the epoch is being committed, which takes one commit off the start of every run and recovery. An
assignment names only the member's neighbors and holds the model compressed: the full list of 600 addresses
and the plain text would be about 16 MB through the leader, an estimated 0.4 s. Idle workers keep the links
of the default grid open.
