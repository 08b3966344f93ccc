# Narrow keys

## The problem

The key of a [transition table](transition-tables.md) was every bit that any path of its rule had read. Counters per table showed what that costs in public specifications:

| Specification | Lookups that missed, in its costliest tables | Cause |
|---|--:|---|
| KIP-853 | 30 to 44%, and 36% more without a table in twelve of them | 90 bits, for a rule that fires in one state of twelve |
| Zab | 15 to 30% | 57 to 76 bits, likewise |
| etcd | 43%, and as many without a table | A condition over two bags puts both into the key |
| Viewstamped Replication | 22%, and 78% without a table | A count of messages. Four handlers also made 83 inner lookups per state. |
| Raft | 31% of the successors | `Cardinality(DOMAIN messages)` puts the bag into the key of the constraint |

A hit costs about 10 cycles, a lookup in an inner table 35, and a miss 1,000 to 2,000. Yet a table was kept until a third of its lookups missed, and then dropped. It could be cut only at 32,768 entries, and never within a condition.

## The design

| Part | What it does |
|---|---|
| Allowed bits | A table that exceeds its allowance of misses, about one in 64 lookups, gets a set of allowed bits. A node that reads another bit becomes an inner table. |
| Their choice | On the rows of the last 48 misses, the reads that the most rows wait for are admitted first, while at most 60% of the rows have distinct keys. |
| Widening | The inner lookups of an outer table pay for larger samples, up to 4,096 rows, which admit more. |
| Freezing | From 32 entries on, a rare path is deferred, because a further bit would remove all entries. |
| Composite nodes | A condition, a collection or a fork whose own reads are too many has no table, unless they are one slot. Its nested tree and its continuations have theirs. |
| Filters | A fork over flags maps a few bits, chosen in the same way, to the flags whose branches do not end on those bits. It learns them one by one. An element without a flag is looked up with its count, which its branch reads first. |
| Sizes | The size of a bag, or of a set with more than 8 flags, is one query. It is computed for a whole batch by population counts, and is the tag of the key. |

## Soundness

- An entry lists what the traversal of one row has reached: steps, faults and deferred cells, in order. The key has every bit that the followed nodes have read, so each row with that key reaches the same list. What a deferred node has read
  only decides whether it is deferred, and an inner group follows it again from its cell. So no choice of bits can change a result.
- A nested tree is followed depth first, and ends at its first refutation or error, as its traversal does. Its later branches may be unknown, and are deferred too. If one is reached, the row goes to the evaluator, as after any other fault.
- A filter drops a flag only after its branch has ended without a step, a fault or a deferred node, having read only the bits of the filter's key. Elements without a flag are merged in by their position among the flags, so successors keep their order.
- A tag is the answer to the size query, so that query needs no bits. A row with a remainder is measured by the same function as in the trees. A successor skips a conjunct only if it has changed no bit of that bag either.
- The count of a key in the remainder is read before its branch. The key is present, so that read cannot fail, and the branch still makes its own comparisons. `Cardinality` of a set has no error either.
- A group that defers its own root hands it to a second group, which defers nothing. So every chain of groups descends in the tree.

`tests/differential/narrow_keys.rs` generates 24 specifications, and compares each state of 24 walks with the interpreter, under a `VIEW` also in order. The walks go deeper than the samples of the layout.
All reach deferred nodes, filters, remainders and tags, and 7 a refutation within a composite condition. The tests catch nine planted faults.
A first version reused the generators of bags and channels with a breadth-first search. None of its 48 specifications had a remainder in such a fork, and it missed four of six faults.

Reading the code found one more fault before any test did. If a bag had no flags, its size could not be a tag, and the row that showed this left its reads out of the mask by which successors skip a conjunct.

One fault [passed all of these](../bugs/tla/skipped-size-of-escaped-remainder.md), and a public specification showed it.

## Gains

Processor seconds of the expansions and the invariants alone, in a small driver with a plain hash table. The builds ran at once on one core of a loaded machine, once each, and had equal checksums.

| Specification | Before | Without freezing | All |
|---|--:|--:|--:|
| Viewstamped Replication, depth 12 | 3.98 | 1.54 | 1.47 |
| Raft, depth 10 | 0.88 | 0.53 | 0.53 |
| KIP-853, depth 12 | 4.88 | 3.60 | 3.49 |
| Zab, depth 24 | 4.66 | 3.52 | 3.52 |
| KIP-966, depth 13 | 2.08 | 2.06 | 2.02 |
| Neon reconfig | 2.52 | 2.51 | 2.52 |
| `Commit.tla` | 1.50 | 1.52 | 1.53 |
| BookKeeper, depth 14 | 1.17 | 1.21 | 1.19 |
| KRaft with a bag, depth 22 | 1.42 | 1.55 | 1.54 |

The other parts were measured in separate runs, by the counters of the tables. Filters took Viewstamped Replication from 68 to 9.5 million inner lookups. Tags removed Raft's 1.1 million misses of the constraint.
Widening took Neon from 20 to 8 million inner lookups. The tables of the last four rows had already hit, and most of their time is in the symmetry.

Two later changes were measured in the same way. With a poor sample and a fourfold overflow area, most messages of BookKeeper to depth 16 have no flag. Filters for those took it from 15.0 to 10.9 s, and changed nothing elsewhere.
The query for the size of a set was not timed, because none of these specifications spends time on one. Before, each distinct set took an evaluation.

## Whole runs

Processor seconds on one thread of a loaded machine, with release builds, in three alternating runs. Counts and digests were equal. The figures include the other changes of the time.

| Specification | Now | `9e36f784` | `8e92d67a` |
|---|---|---|---|
| `Commit.tla` with 3 processes, 4 documents and 3 messages | 3.5, 3.4, 3.3 | 6.2, 5.7, 6.9 | |
| The same, in a second series | 3.7, 3.5, 3.4 | | 3.5, 3.8, 3.9 |
| Raft, depth 10 | 1.0, 1.6, 1.5 | 7.8, 8.5, 9.6 | |
| etcd, depth 11 | 8.8, 6.8, 9.5 | 17.5, 14.9, 14.8 | |
| KIP-853, depth 10 | 2.1, 1.7, 2.1 | 5.5, 4.9, 4.5 | |
| BookKeeper, depth 14 | 2.5, 2.7, 2.8 | 35.8, 38.9, 56.4 | |
| CCF | 21.6, 28.6, 34.7 | 22.7, 21.2, 22.7 | |
| The same, in a second series | 29.4, 29.7, 28.0 | 25.9, 26.1, 29.2 | 27.5, 28.7, 22.4 |
| Viewstamped Replication, depth 12 | 4.9, 4.0, 4.8 | | 6.4, 7.3, 7.0 |
| Zab, depth 20 | 2.5, 2.3, 2.0 | | 2.9, 3.2, 3.0 |
| KIP-966, depth 13 | 5.7, 5.6, 6.8 | | 5.2, 6.9, 7.1 |
| KRaft with a bag, depth 22 | 4.4, 4.3, 2.6 | | 4.0, 3.8, 3.4 |
| Neon reconfig | 4.5, 4.7, 4.6 | | 4.3, 4.1, 4.4 |

CCF and Neon lose about 7%. Neon's tables had hit, and now make some inner lookups. The cause on CCF is not known: the driver showed only 2%.
Of `Commit.tla`, the tables take under a tenth. Canonical forms and the digest take a third, and the walks, the comparison with the interpreter and the sampling another third.

## What failed

- **Narrow keys alone gained little.** I had guessed 30 cycles for each inner lookup. Those in a nested tree took 100 to 200, and Viewstamped Replication made 117 per state. Filters left 16.
- **A size as a composite node** cost 100 cycles or more per row, where the table on the 150 bits of `Commit.tla` had cost 50. Tags replaced it.
- **Narrowing without widening** left Neon with 20 million inner lookups, where it had had none. Every table misses while it is new.
- Doubling the allowance, or admitting 80% distinct keys with larger merged tables, was up to 13% slower on KIP-853, and changed little elsewhere.
- **CCF gains nothing.** Its 4.6 conditions per state each read one slot, the ledger, which has 622,000 values. As composite nodes they were 9% slower than before, and followed as a whole 2%.
  Its expansions spend a fifth of their time on cache misses in the edges of trees, a sixth on evaluations, and a sixth on new values. A table has nothing to hit there. That needs the items of a sequence as slots, which is not built.
