# Exact storage

## Problem

With 64-bit fingerprints, n states have n² / 2⁶⁵ colliding pairs on average. At 3 billion states that is
0.24, so 22% of such runs would silently drop a state, and perhaps the one before a violation. The target was
to store states losslessly in 8 bytes each, frontier included. An outbox state is 4 words wide.

## Options

Only the last was built. The figures for the others are arithmetic.

| Option | Bytes per state | Why not |
|---|---|---|
| 128-bit fingerprints | 16, plus table slack | Twice the target, and still not exact |
| Packed states in one table | About 40 | Five times the target; a cache miss per transition |
| Both halves interned, a table of id pairs | 8, plus table slack | Over the target before the frontier counts |
| A hash table of 16-bit leaf ids per core | About 3.5 | Needs a second format above 65,535 leaves |
| Only the list of states by level, scanned for duplicates | 2 to 3 | Quadratic for a group that lives for many levels |
| Hash-consed sets of leaves, with memoized images | Under 1 | A symbolic checker in effect. BFS cuts a group into about 25 levels, so a set operation would cover only tens of states. |
| **A sparse bitmap of leaf ids per core** | **Measured below** | |

## What was built

A core is stored once per shard. Its leaves are a small hash table of 32-bit slots, each a 16-bit block
number and a bitmap of 16 leaf ids. Ids are assigned in order of discovery, so the leaves of one group
cluster. Each level's new states are also kept as a packed list with their tags, at 3 bytes each on the outbox
model. That list is the frontier, and later serves rollback, liveness and counterexamples, so no parent
pointers are stored.

Peak resident bytes per state on one thread, with the system allocator:

| Model | With the planned leaf |
|---|---|
| Outbox, `medium` | 4.5 |
| Loosely coupled workers | 5.0 |
| German, 5 nodes | 6.0 |
| FLASH | 7.1 |
| Permutation puzzle, no locality | 36 |
| Chain replication, 1,347 bits | 56 |

With an empty leaf, which is a plain table of whole states, German took 59 bytes, FLASH 57 and chain
replication 248; those three were measured with mimalloc. Recursive splitting of wide cores was not built.

## The dictionary

Leaf ids are local to a member: agreeing on them would need a round trip per new leaf. Batches carry the
leaf's bits instead, and LZ4 removes most of the repetition. Each thread keeps its own copy of the dictionary
and takes the lock only for a leaf that it has not seen.

The dictionary is bounded. Overflow restarts the search with a narrower leaf, under the same ledger and rule
order. This replaced the planned splitting of a hot core by its leaf hash: a core can hold no more states than
the dictionary has leaves, so it is never too large for a node. The bound was 2²⁰ at first. A bad plan for
`large` then reached 2.8 GiB at 30 million states, in 32 copies of the memo, before it overflowed. It is now 2¹⁸.
