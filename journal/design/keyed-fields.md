# Fields that are about the key which a process names

## The problem

A commit specification gives each worker a record such as `[pc, doc, token, version]`. The token and the version mean something only beside the lease and the store of the document
that `doc` names. No order puts one field beside all documents, so the diagram carries the whole record of every worker through all of them. With three workers and four documents (3.6e11 orbits),
such a specification was unfinished after 30 s.

## Options

| Option | Outcome |
|---|---|
| Orders with one block per document, and the workers above | Built, as challengers in the plan search. Alone they do not help here: unfinished after 8 s. On Wave, Notebook and the batched outbox they were no better than other orders. |
| A tagged union in the TLA+ layout, with one variant per document | Not built. The evaluator, the digest and the counting of orbits would each need a case. It misses PlusCal, whose fields are separate variables. A layout is deterministic, so no measurement could choose. |
| Parts without a selector, found by which one is not 0 | Not built. Fewer nodes, but each step reads every block, and upper writes wait for lower reads. |
| **A plan stores a field as one *part* per key** | Chosen. Trees, terms and states stay as they are. Only the import of terms and the conversion of labels change. |

The TLA+ lowering lists *groupings*: a set of keys, the fields that are about one key, and the *references*, which are a selector with the fields of the same process. A record that may be
a model value is one field, so it is its own selector, and a *tag* above the blocks holds its key. Its dictionary is sorted by the model values, so that a key has a range of codes.

A rule becomes one action per old and new key of at most two references. Each then touches only one or two blocks, and no write of a tag waits for a lower layer.

## Who decides

Trials chose a plan without parts, whose search did not end in 15 s: a submodel has one scenario, and so few documents. Probes differ far more where parts suit:

| States of a probe | With parts | Without |
|---|--:|--:|
| Workers that lease documents | 1.4e12 | 4.3e6 |
| Wave, whose lease names a worker | 28,553 | 1,358,178 |
| Batched outbox | 382,122 | 521,383,829 |
| Notebook | 1,393 | 4,725 |

So a lead of 16 selects parts, and the challengers then keep them. A rival that hits a limit counts almost no states: 2 against 88,371 once selected parts for a search that takes 11 s without them, and did not end in 40 s with them.
So the probe must also find 16 states per unit of its work. Processor seconds on one thread of a loaded machine, development build, single runs, for the first row:

| Plan | Seconds |
|---|--:|
| Before | Over 30 |
| Blocks without parts, forced | Over 8 |
| Blocks with parts, forced; without and with a plan key | 1.8; 1.3 |
| Default options | 3.7 |

## Soundness

The encoding is injective: the selector or the tag gives the key, and the part of that key the code. An imported term selects that part, so it has its old value in each encoded state. A specialized term equals it where the
assumption holds, and the action's guard tests the assumption. The cases of the new key are exhaustive, and each action writes the new part, clears the old one, and sets the tag. So the image of an encoded state is the encoding of its successor, and no other label arises.

At most one part of a field is not 0, and the code 0 adds nothing to a checksum or a rank. So both still add over the layers. A core is a mask of a state, so it has neither parts nor tags.

## Tests

`tests/differential/keyed.rs` generates specifications with uniform records, with a record or a model value, and with separate variables. Jobs move between documents, are copied between processes, and end in groups. The evaluator is
compared with the interpreter, and the sets of a random plan with the evaluator, level by level. Half of the specifications have a plan with parts.

Three faults are planted in the import: an old part that is not cleared, a tag that is not updated, and a field that does not move when only its selector changes. At first the tests missed the last two.
They compared decoded states, and decoding ignores tags and which part has a code. Each set must now also equal the encoding of its own states, and the 12 quick seeds catch all three.
