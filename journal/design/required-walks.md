# Required walks in segments

## The problem

Under a `VIEW` or `SYMMETRY`, the verdict waits for random walks whose length follows the states of the search. They were one sequence on one thread.
On [500 machines](where-the-time-goes.md), Neon's 13.4 million steps needed about 140 s, while the search took 135. The same holds on one large machine:
a step costs about 10 µs for 64 states, so one thread keeps up with 6 million states a second at most. Progress said "auditing" meanwhile.

The verdict and its schedule must not depend on time, memory, threads or faults.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| The same sequence, with its batches in parallel | Whether a walk is within the quota depends on the costs of all earlier batches, so a finding could not be announced. One batch of deep walks can fill the whole quota. |
| Segments of one fixed length | Short ones lose the archive from which deep walks continue, and long ones leave a search of seconds on one thread. |
| Extra rounds after the search, as in a simulation | A new phase that must survive epochs, and that adds its whole time to the run. |
| **Segments that grow, beside the search** | Chosen |

## The design

Segment *k* has the seed *k*, its own caches, and 32,768 + 4,096 *k* steps. So the number of segments and the length of the last both grow with the square root of the quota.

| States | Steps | Segments | The longest |
|---|---|---|---|
| 18 million | 313,000 | 7 | 55,000 |
| 2.8 billion | 13.5 million | 74 | 332,000 |
| 100 billion | 81 million | 192 | 815,000 |

A segment starts once the quota reaches it, on the member that its index selects. Each report carries the segments that have passed. That fact
holds for the whole run, so it needs no epoch. At the end, member 0 runs every segment that it does not know to have passed, on all of its threads.
A lost member thus costs only time. A violation is never trusted from a peer for the final schedule: member 0 finds that of the least segment itself.

## Soundness

The quota is the old one, rounded up to a whole segment from the ninth on. The outcome of a segment depends only on the problem and its index, and a
search without a violation ends only when every segment within its last quota has passed, or when all below the least failing one have.

Segment 0 is the start of the old sequence. Beyond it the steps are as many, but an archive lasts for a segment at most, where it lasted for a batch of 4,096 walks.
A model whose walks are far longer gets more independent attempts and shorter continuations.

## The cost of a step

Walks, their shrinking and the bounded searches evaluated the elements that a quantifier skips, like the search, although nobody took their remarks. They now follow TLC's order.
They visit concrete states, so they meet an error in an image as such.
