# Long flat searches on one large machine

## The problem

Neon `t4_l4` has 2.76 billion states, and should take 8 minutes on 32 cores. That leaves 5.5 µs of a core for each state, and one thread takes about 3. No run had gone beyond its first 25 s.
Two runs on an otherwise idle machine with 32 virtual cores showed where the rest goes. In the first, the host withheld about a quarter of the processor time, so the rates are not comparable.

| | First run | Second run, with the [origin order](origin-order.md) |
|---|---|---|
| Neon | 154 million states in 100 s and 19 GiB | 725 million in 340 s and 42 GiB, with a limit of 64 |
| Its rate in the last levels | 0.9 million a second | 3.2 to 3.8 million |
| The commit protocol with 864 permutations | 73 million in 60 s and 8.7 GiB | 217 million in 100 s and 12.3 GiB |
| Its rate in whole levels; in pieces | 1.3; 1.5 million a second | 2.9; 2.3 to 2.5 million |

The guess was that each thread's own tables cost most. But trees and the evaluator had under 3% of Neon's samples after 120 million states. The losses were in the engine.

## Steps that ran on one core

In the second run, 80 of Neon's first 200 s had only 2 to 5 cores busy, while it sampled a level or split shards.

- Threads took the chunks of a saved level in turn. About 30 adjacent chunks share one block, which one thread decodes while the others wait for its lock. The sample of a level, the origins of
  a ranking and the runs of the origin order now give each thread a contiguous range, and a transfer hands out whole blocks.
- Each oversized shard was measured by one thread, and there are few of them. All threads now sample them.

An ownership key has about seven bits on one member, so some shards outgrow the others. Spreading each value of the key over 16 shards would prevent that, but was not built: it would also spread the values that a block stores once.

## A codec that got worse at each choice

With `--memory-limit 13GiB`, the largest dictionary had 1.9 million entries after 25 million states. The next choice replaced it by one of more bits, which had 12.9 million entries after 57 million states, and the next widened it again.
Old dictionaries stay in memory. On 32 cores the keys ended up longer than 192 bits, and the shards became cold at 434 million states.

An existing dictionary was charged for the size that it would have at the next choice, but a candidate for its present size, as estimated from 3,000 states of which few values recur. Now the estimates are calibrated to the extrapolated size of
the largest dictionary. A candidate whose values recur less often than its values is charged more in proportion. An existing dictionary also no longer pays again, from the free memory, for the entries that it has.

Afterwards, a run with the same limit on 4 threads kept its second codec up to 171 million states, in 7.6 GiB. Its layout had changed too, and neither this fix nor those of the previous section have run on 32 cores.

A test with uniform values did not reproduce this, since the estimator already distrusts a sample without repeats. It takes a few frequent values and many rare ones.

## Pieces of a lone member

A level in pieces is sorted before it is expanded, its candidates are sorted and compressed after each piece, and siblings are separated. That cost the commit protocol a fifth of its rate.
A growing level takes about 0.6 times as long as all before it. So a lone member's pieces now last half of the search's age, from 10 s up to 60. The price is that a killed process loses up to 90 s instead of 15.

## Not built: tables that threads share

A table's keys have local codes, its values are effects with local codes, and its inner groups are cells of the thread's trees. So sharing tables needs one store of values and one forest for all threads, with concurrent insertion
on the evaluator's hottest paths. With the origin order, 8 threads take 1.3 to 1.6 times the processor time of one on searches of 1 to 4 million states, and that is what sharing could gain. In long searches it would save memory, about 5 GiB on 32 threads, and little time.

## What remains

Neon `t3_l3` on one thread took 55 and 60 processor seconds against the release's 88 and 90, in simultaneous runs under load. The later run peaked at 35 bytes a state. The roofline is about 2 µs a state, or 36 s.
The profile is flat: table lookups and firings take about a third, escapes and dictionaries 13%, the digest 8%, and the growth of the visited set with its page faults 8%.
A layout with codes for all values of the proposers would remove the second item. A proved symmetry needs no origins, which would save the commit protocol the 7% of its open level; neither was built.
