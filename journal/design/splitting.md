# Guards that read no state, and shared conjuncts

## The problem

Kafka's KRaft writes each handler as `\E s, peer : \E m \in messages : Receivable(m) /\ s = m.dest /\ peer = m.source /\ ...`. `Receivable` reads the state first, so
no message had an empty subtree in any of the 112 instances: a state made 730 inner lookups for 8 firings.

Raft's `Next` is `(A \/ B \/ ...) /\ allLogs' = ...`. It was one rule, whose table had the whole state as its key, so every state followed the whole tree.

## Guards

| Option | Outcome |
|---|---|
| Remove a query whose answers all lead to nothing | Not built. An open slot always has an unknown answer. |
| Reorder the conjuncts | It hides the errors of the skipped ones. |
| Reorder in all but the first instance of a quantifier | The prototype. Each message stays relevant to the first instance of every handler. |
| **Skip a conjunct if an earlier rule has the same quantifier and the same conjuncts up to it** | Chosen. Signatures compare them with their bindings, so this also finds what different handlers share. |

**Soundness.** A hoisted guard is tested under `Attempt`, and only a false result skips the element; otherwise the original body runs. The guard reads no state and has only comparisons, applications and connectives,
so it terminates and raises no doubt. Where it is false, the original body has no step, and can only fail in a skipped conjunct. The first rule with that prefix does not skip this conjunct, so it fails in the same state.
The first failing rule of a state thus stays the same. Only the tasks change: the rules that fairness and sampling use do not.

## Shared conjuncts

If the first conjunct of a rule is a disjunction of actions, each disjunct and each of its constant instances becomes a rule with the remaining conjuncts. That is the order in which the evaluator visited them,
so successors keep their order, as a `VIEW` and an unproved `SYMMETRY` require. The rules keep the name of the whole.

A disjunction within `\E m \in messages` is not split under those, because that would change the order. Each message already has a table of its own.

## Evidence

`tests/differential/splitting.rs` generates 60 specifications with shared and failing guards. 40 have a guard that must not be hoisted, and all have a shared conjunct. It catches a planted fault in each.

On a loaded machine, KRaft to depth 8 fell from 28 to 6 s with hoisting alone, and Raft to depth 10 from 4.3 to 2.5 s with splitting alone (single runs, of builds without full optimization).
