# Bags

## The problem

A function from messages to counts was one slot. Each step created, hashed, encoded and permuted a new value, and each operator on the whole bag
made a decision tree branch on that value. BookKeeper took 130 µs a state, and `Commit.tla` with 864 permutations 60 µs. A set of messages costs about 2.

## The encoding

| Option | Outcome |
|---|---|
| Keep the slot, and cache the images of its keys | A prototype gained 2.5 times on BookKeeper. Every new bag still costs a microsecond. |
| A small count slot per key, with an escape code | Not built. One escape would give every key an extension in each row, and the table of a fork would have the delivered messages in its key. Three counts, absence and the escape need as many bits as flags do. |
| A slot per type, sender and receiver | Not built. It needs no sampled keys, but most states would have several escapes, and forks would need a new kind of node. |
| **One flag per frequent key and count, and two slots for the rest** | Chosen. Forks, masks, permutations and digests work as for sets, and a branch knows its count. |

With one slot for the rest, every send would read it to learn that its message is absent, which puts that slot into the key of the table. So the rare counts of flagged keys have
their own slot, which is nearly always empty. No unsampled key or count restarts a search, unless it exceeds the overflow area. A count that is no integer does, and so does one
below 1 if all sampled counts were positive: that invariant spares `(+)` and `BagCardinality` the test of every count.

## The operators

| Idiom | Evaluation |
|---|---|
| `b[m]`, `m \in DOMAIN b`, `EXCEPT`, `@@` | The flags of one key, and an edit |
| `(+)`, `(-)`, `DOMAIN b \ S`, `DOMAIN b \cup S` | An edit per key of the other operand |
| `BagCardinality`, `Cardinality(DOMAIN b)`, `b = EmptyBag` | One query for the size |
| A quantifier over `DOMAIN b`, or over the union of two domains | A fork |
| A filter, `CHOOSE`, `[m \in DOMAIN b \|-> e]`, a fold | A *collection*: a nested fork names the keys that matter, and the tree branches on their list. For a constructor those are the changed keys. For a fold they are those on which the operator does not return an opaque accumulator. |
| Anything else | One query for the whole value, as before |

Evaluating a constructor on every possible entry, as filters over sets do, had gained 20% in the prototype: each miss costs as much as the universe is large. A collection evaluates only present keys, once per path.

## Soundness

- A value has one encoding: an entry is a flag if it has one, and otherwise its key selects the slot. The flags are closed under the symmetry.
- The flagged keys are comparable with each other, also in every order, and with those of the remainder; any other value overflows. So a flagged key is read without a comparison.
  Any other key is compared with the flagged ones, and then with the remainder. If the first fails, the whole bag decides. So does it if a key may be incomparable only with a removed one.
- A shortcut yields a value only if no evaluation in it has failed, and it evaluates no less than the definition, except for items that it copies and counts that the layout guarantees. After a failure, the definition runs.
  So errors, and their order, are those of the definition. The shortcuts that may evaluate more (`CHOOSE`, and a quantifier over a union) are speculations with a budget.
- A collection is a function of the answers in its fork, so equal lists continue alike. The code after it reads whatever else it needs.
- An operator that returns an opaque accumulator without a query returns every accumulator. A fold whose order is watched for the `SYMMETRY` takes no shortcut, so its doubt does not depend on the layout.

`tests/differential/bags.rs` generates specifications with all of these idioms, with histories, and with keys and counts of other kinds. Of 100, between 21 and 65 reach each shortcut, and the tests catch seven planted faults.

## Later changes

| Change | Why it is sound | Effect (single runs of a development build on a loaded machine, equal digests) |
|---|---|---|
| The elements of the remainder are merged into the flagged ones, without a sort | Both lists are sorted, and they are disjoint. The tests catch `UnmergedElement`. | Not timed alone |
| A table with masks of flags is reset as other tables are | A table only caches results. | etcd 18.6 to 16.8 s |
| A filter over a set of more than 8 flags with a remainder is a collection | As for bags. The tests catch `UncollectedElement`. | KIP-966 13.2 to 10.2 s, Kafka 3.5 8.4 to 7.3 s, KIP-853 9.8 to 9.4 s, MultiPaxos 2.25 to 2.54 s |

## On sets

A closed layout had a bag as one slot, with thousands of codes that no rule could be learned on. `Commit.tla` with 120,039 orbits did not finish its first level in 20 s, and one random specification exhausted 256 MiB.

| Option | Outcome |
|---|---|
| The flags of the open layout, and a weighted occupancy | Begun. Each count is another field, so a handler has one alternative per count of its message and per count of its reply. A state with two flags of a key has no value, which rules out speculation. |
| A field for the size | Not built. Every send would change a label at the top, and so leave the local closure. |
| **One cell per key, whose code is the count** | Chosen. A change of a count is a table on one field, and `BagCardinality` a sum over the cells. That search takes 1.1 s. |

A quantifier reads only whether a cell is occupied, and a bound on the size is not tested after a step that cannot raise it. Cells are sorted by key. If their keys do not interleave, a fork over them has TLC's order, and needs no test that no element fails.

A constructor or a filter over the domain evaluates its body on each content that an unread cell can have. If it keeps all, or removes all, the cell stays unread. The same reads only the elements that `{IF c THEN e ELSE x : x \in S}` changes.

**Soundness.** The actual content is among those tried, and under that assumption the body has its real value. The other evaluations only add reads, or decide to read the cell. Values that were computed under an assumption end with its branch, and the enclosing parts become unread.
After a failure the cell is read, and after a failure on a present key the definition runs. A key without a cell is absent if it is comparable with all that have one, and a step that adds it overflows.
Of 24 specifications of `tests/differential/keyed.rs`, 21 reach the assumptions, 14 the sum of an edited bag, and 11 the image of a set. The tests catch a planted fault in each.

## What is missing

A sequence is still one slot, so CCF gains nothing. A full overflow area still restarts the search. On sets, a fold over a bag reads all its cells, and its tree then has a path per value: two random specifications exceeded the limits of trees and of memory so. The overflow search now notices such a read. Unless the bag has at most four keys, the run stays flat, and names the formula.
A filter of the whole bag, such as `[m \in {x \in BagToSet(b) : x.to # n} |-> b[m]]`, or a choice among several new bags, may keep a model off sets: the evaluation's Waves stays flat at an action with both, and the result names its line.
A specification with one bounded queue per node left sets as slower, and did not finish 1.7e7 states in 60 s.
Since bags can run on sets, a short search pays for the attempt: on one thread, `Commit.tla` with three processes, four documents and three messages took 8.1 processor seconds against 4.3 before, in single runs on a loaded machine.
