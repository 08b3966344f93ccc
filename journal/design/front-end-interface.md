# The front-end interface

## Problem

`job` held a Murphi tree, and schedules, replay and traces lived in the Murphi crate. A second language would
have needed its own copy of each, and lassos, explanations and log validation would have been written twice.
Replay also exited with 0 for a renamed rule, an unrelated model, or a path that now ended in a deadlock.

## Decision

A language supplies an outline, a lowering with an encoding, and a reference interpreter. Everything else is
generic over the interpreter (`crates/frontend`), and a blanket implementation erases its state type for `job`.

| Question | Options | Choice |
|---|---|---|
| State of the interpreter | One structured value for all languages; an associated type | The associated type. Murphi's interpreter indexes a flat array, which would have to be converted for every firing. |
| Naming the engine's steps | By lowered rule index; by the state that a step reaches | By state, with the instance as a filter where the language has one. A TLA+ rule has several successors, and its lowered rules are not the source's actions. It also makes replay compare every state of a counterexample with compiled code, which it did not before. |
| Several successors in a schedule | An index; the values that differ | The values. An index silently selects another successor after an edit. |
| Temporal properties in replay | The engine's cycle queries; LTL on the lasso | LTL. It is 40 lines, and shares nothing with the translation to cycle queries, so it checks that too. |
| Fields of a trace | Split each step as far as possible; one split for the whole trace | One split. A function whose domain changes would otherwise be `f` in one step and `f[a]` in the next. |
| A wider layout | Recompute on each member; send a hint through the log | The hint. It reuses the restart that undecided symmetry needed, which had been keyed on the text of a message. |
| Stored formats | A migration per new field; JSON inside the binary form | JSON, with frozen version 1 types. A new field needs only a default. |

The 41 schedules that the corpus gives without reduction are byte-identical to those of the earlier code.

## Replay that cannot say "fixed" by mistake

An unnamed rule is found by its checksum, or else by its position. Trying each other unnamed rule in its place
would miss two rules that moved together, so a match by position is undecided whenever another unnamed rule with
the same parameters is unaccounted for. That refuses some harmless edits, and says how to avoid it.

At the end of a blocked path, only the claimed deadlock or liveness violation is checked: the blocked step is the
answer that was asked for, and `check` finds the rest.

## Large stranded regions

The interpreter's breadth-first search gave up at 5 million states. It was also the wrong order for the common
question, "is the goal reachable after my fix", because the goal is usually many steps away. It is now a series of seeded
random descents over at most 10,000 states. Beyond that, `replay` compiles the model with the last state as its start
state and the negated goal as its invariant, and runs the engine, so the region is bounded only by what a check can do.
The price is that such a confirmation is no longer independent of the compiler.

The explanation takes, per rule instance that never fires, the last conjunct that is ever the first false one.
Evaluating conjuncts one by one was rejected, because a later conjunct may read a value that an earlier one proves defined.

## Exports of long traces

On a schedule of 20,000 steps over 1,001 fields, `replay`, `report` and `diff` each took under 2 s, but `--itf-out`
built the whole document as a tree: 188 s and 55 GB, for a 2.8 GB file. Serializing one state at a time, on one
line, takes 3.2 s and 78 MB, and the file has 0.7 GB.

With 20,000 rules and as many steps, `replay` took 14 s, because each step searched all declarations by name. With two
hash tables it takes 1.0 s.
