# Running TLA+ specifications

## The problem

The engine searches fixed-width states. TLA+ has no types: a variable can hold a set of records today and a function
tomorrow. Two goals competed. Nearly any public specification must run exactly, and the large ones must run several
times as fast as the fastest other checker. States also move between machines, so every member needs the same encoding.

Times below are single runs on one thread of a machine whose load varied between 25 and 90 on 32 cores, mostly in a
small driver with a plain hash table. They show large effects only. `docs/performance.md` has the current figures.

## The encoding

| Option | Outcome |
|---|---|
| Ids from a growing dictionary | Not built. Ids depend on the order of discovery, so digests and schedules would too, and every link would need translation. |
| A dictionary in the layout, with a restart for each new value | Not built. One history variable of CCF's model has 45,000 values. |
| Inferred types with bounds, as other checkers have | Not built. It needs a typed compiler for every operator, and gives states of hundreds of words. |
| **Sampled dictionaries, set flags, and an overflow area** | Chosen. A value that no sample had is stored in a self-delimiting format, so only a change of shape or a full area causes a restart. |

Because a state is self-contained, everything else is a cache that belongs to one thread and can be dropped.

Wrong guesses about the layout:

- Saturation was first declared after 256 expansions, which were two or three walks. Hermes then overflowed after 107
  states, and the attempt guard twice. It now takes 1,500 expansions, and walks of mixed lengths.
- The overflow area was first the greatest need of any sampled state. Kafka's model overflowed at 76% of its search, which
  cost 14 s, and long random walks on Neon's largest configuration overflowed once in a million steps. It is now the sum of
  each unsaturated slot's own maximum: 21 words instead of 14 for Kafka, and no overflow in those walks.
- A layout that was nearly saturated was then tried as closed. The exactly-once model overflowed twice, and took about four
  times as long as with an open layout. Now 65,536 steps of fast walks on the open layout must first find nothing new.
- Every saturated layout was first closed. That risks a restart and gains little without native code, so a layout is
  now closed only if sampling was exhaustive, or if sets can use it.

## Evaluation

A compiler from TLA+ to the IR would cover only some specifications, and a plain evaluator was estimated at 5 to 20 µs per
state, no better than the other checker. So there is one evaluator, which reads states lazily and records each read as a
node of a decision tree. A state that gives the same answers needs no evaluation. Disjuncts and quantifiers fork the
tree, and conditions nest, so that their paths add up instead of multiplying.

IR first came from the same trees, until [learned rules](learned-relations.md) replaced it: for a closed layout, every unknown
path was evaluated on a synthetic state. No operator is implemented twice. TwoPhase with 16 resource managers, 2.8 x 10^12 states, then takes 0.3 s in the set search. Expansion of
Hermes took 1.3 s from trees and 0.16 s as native code.

Trees fail where one slot has nearly as many values as there are states. The steps, each by itself:

| Change | CCF, expansion and invariants | Raft's message bag, expansion |
|---|---|---|
| Trees on whole slots | 54 s | 8.6 s |
| Stop recording a tree that mostly misses | 45 s | |
| Query one item or the domain of a slot; one handler function per kind of node | 34 s | 9.7 s |
| Write one item without reading the others, iterate over a domain, and a small hash table per node | 17 s | 2.6 s |
| Cache the results of such writes; one lookup for all invariants on one slot | 15 s | |

Item queries alone gained less than expected, because the write at the end of each path still read the whole slot.
Judging a tree by its hit rate alone left costly evaluations recorded for too long; judging it by measured steps took
Fast Paxos from about 10 s to 4 s. CCF remains the slowest row, and about twice as slow as the other checker in the engine. Its
profile is flat, and mostly hash lookups of escaped values.
Splitting bounded sequences into one slot per position would remove them, and was not tried.

Permuting whole words with masks, instead of slot by slot, took Neon's expansion from 18 s to 14 s.

One specification's program took Cranelift 13 s for a search of 0.02 s, so programs are limited to 65,536 nodes.

## Which state of a class is kept

With least representatives, Neon's static model gave 61,506 states and TLC 61,403. A search without symmetry has exactly
61,506 orbits: a `CHOOSE` among tied acceptors breaks the symmetry, and TLC misses 103 reachable orbits. Greatest
representatives gave 61,403 by chance, but 47,192 instead of 47,212 on the reconfiguration model, so no fixed order agrees.

TLC keeps the first state that it meets. With one worker, that is the state with the least shortest path, read as a sequence
of successor indexes, and that definition does not depend on the order of a search. See [representatives](representatives.md) for how the search finds it.

TLC's own count depends on its workers. On the static model with three terms and two entries, five workers gave 2,795,508
states. This search gives 2,795,757, on one thread and on a cluster that lost workers, and so does the other checker
with one worker in its TLC mode. TLC with one worker was not run on that configuration.

## Testing

Random specifications compare successors, invariants and fairness labels with the reference interpreter in every state,
with samples and windows so small that escapes, restarts and all recording modes occur. They found one fault: a rule that
overflowed in one branch and failed in the next widened the layout forever. The corpus found another: evaluation
re-entered a subtree that was already complete, after a nested condition had been learned.
