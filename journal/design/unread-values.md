# Values that a step changes without reading them

## The problem

A table's key has every slot that its rule has ever read. `Append(channel, m)` read the channel, so a broadcast in Zab had every outgoing channel in its key.
Three idioms read a whole bag: `S \ DOMAIN bag`, a constructor that changes a few keys, and a comparison of two edits. Viewstamped Replication evaluated a rule in every third state, and its trees had 48 MB.

## What was built

Processor seconds on one thread of a loaded machine, from single runs of one optimized build with that change alone turned off.

| Change | Why it is sound | Without | With |
|---|---|--:|--:|
| `Append` and `\o` on a slot are an update of the step, which a cache applies to the old code. A later read of the result reads the slot. | A slot whose 8 or more samples are all sequences accepts nothing else: another value overflows the layout. So `Append` cannot fail. `@@` never edits such a slot, so each intermediate value is a sequence too. | Zab, depth 23: 6.2 | 5.1 to 5.5 |
| `S \ T` and `S \cap T` test the at most 16 elements of `S` in a large `T` | An element is comparable with all of `T` if its test succeeds. After a failure the definition runs. | Viewstamped Replication, depth 14: 9.2 | 3.5 |
| `[k \in DOMAIN b \|-> IF k \in S THEN e ELSE b[k]]`, also with `k = x`, visits only `S` | Each element of `S` is looked up in the bag, which shows that no other key fails its test. `S` is a speculation, because an empty bag does not evaluate it. | The same: 4.7 | 3.5 |
| Two edits of one bag are compared by their edited keys | Only if their sizes differ, or if they differ in integers alone. Neither comparison can fail. | BookKeeper: 0.15 evaluations per state | 0.01 |
| Under a `VIEW`, the key holds only the value of those conjuncts of the invariants that read a hidden variable | The others are functions of the view. So two states with one key both satisfy the invariants, or neither does. | `Commit.tla` with a hidden counter in `TypeOK`: 29.1 | 24.8 to 25.5 |

A conjunct that reads a hidden variable is now evaluated also where an earlier one is false. Its errors count as false, as before, but a limit of the checker can end such a run, which has a violation, as a refusal.

`tests/differential/channels.rs` generates 60 specifications, of which 9, 29, 20 and 15 reach the first four changes. Two write another value to a slot of sequences. It catches a planted fault in each. A second generator does the same for the last change.

## Chains of filters

Paxos is usually written with `p2bMessages == {m \in messages : m.type = "P2b"}`, over which further filters and quantifiers range. The tree branched on the list of all such messages, so Fast Paxos
evaluated 3,200 nodes per state. Now the outer operator ranges over `messages` itself, and tests the inner filters first. That takes Fast Paxos from 6.0 to 1.0 s.

| Outer operator | Why it is sound |
|---|---|
| A filter | It makes the evaluations of the definition in another order, as a speculation. After a failure the definition runs. |
| A quantifier in a condition | It tests every element, as a speculation, so neither an error nor a doubt is skipped. After a failure the definition runs. |
| `\E` in an action | A condition first shows that no filter fails on any element. The branches then have the order and the faults of the definition. |

A `LET` definition with a bound variable is not fused into a quantifier: it is usually narrow and has several uses, each of which would be a fork. The opposite was not measured.
47 of the 60 specifications reach a chain, and the tests catch a skipped filter.

## What was not built

**Items of a sequence as fields of a row**, so that a table hits when the whole value is new. The counters showed little to gain. In Zab, Kafka and Raft a slot has at most a few hundred values, and the misses come from
products of several slots. In CCF the ledger has one value per four states, and the rule that misses reads all of it. Its trees and misses take about 30% of the run, of which such fields could save a part.
