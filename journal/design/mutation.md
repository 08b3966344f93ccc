# Mutation

## Problem

A commit protocol with five invariants still verified after its lease fence was deleted, and after four edits that deliver updates which were never committed.
One of the invariants was vacuous. Nothing in a verdict shows that.

## A mutant is an edit of the text

| Option | For | Against |
|---|---|---|
| A switch in the lowered model, with one compilation for all mutants | Saves the 0.1 to 0.5 s of compiling and learning | The interpreter, both lowerings, schedules and the run's identity would all need the switch. Transition tables and trees differ for each mutant anyway. |
| An edit of the resolved tree | No questions of layout | A schedule would have to carry the edit, and nobody could give the mutant to another checker |
| **An edit of the text** | A mutant is an ordinary run, on any cluster | TLA+ aligns bullets by column, so a replacement is padded. An edit that gives no valid model is dropped. |

The sites come from the resolved tree in TLA+, which knows levels and calls, and from the syntax tree in Murphi. A definition that both a rule and a property use is left alone:
dropping a conjunct of it would weaken the property in the same way, and both outcomes would mean nothing.

## A set as a guard

`\E u \in ready : Commit(u)` has no conjunct to drop, so `test` passed a service that committed an update which was not ready. The mutant needs a wider set, as text.

| Wider set | Problem |
|---|---|
| From the type invariant | Many specifications have none, or only `msgs \subseteq Message` with infinite fields |
| A product of the sampled values of each field | A message of Raft has 1e5 such combinations, and the action runs for each in every state |
| Orbits, with a variable over the constant set that has a model value | The first design. An independent test found four ways in which no constant that the module can see has it, and the mutant was dropped in silence. |
| **The sampled elements as literals, closed under the `SYMMETRY`** | Chosen. `TLCModelValue` names a model value in any module. |

The sample is 24 seeded walks of 64 steps, so a set that changes only later has no mutant. One that never changes in the sample is no guard.
The id does not hold the elements, since any edit can change the sample.

## Equivalent or survived

Equal counts and digests say that the states are equal, but not the steps. In that protocol, 5 of 15 mutants with equal states have another step, such as a conflict without a conflicting version.
An action property could see those, so they count as survivors.

| Way to find the differing behaviour | Result |
|---|---|
| Check that the mutant refines the original, as an action property | Exact and on sets, but needs a module that instantiates the original under its configuration's overrides. Murphi has no such construct. |
| Compare `transitions` | Counts stuttering and duplicate firings, and gives no behaviour |
| **One breadth-first search of the original in the interpreter, which fires only the edited rules of each mutant** | Chosen. It is the same for both languages, and all mutants share the search: until a mutant differs, it has the original's states. |

The interpreter cannot finish the 15 million states of that protocol, but the deepest difference of its 50 survivors has 12 steps. A mutant with other states is compared until the timeout, since its outcome
is known. One with equal states is compared in a fixed 20,000 states, so that its outcome does not depend on the machine. A further step beyond those goes unnoticed, and the manual says so.

The first version reported a difference in a start state that no edit had touched. TLC orders strings and fields by their first occurrence in the text, and the mutant had dropped one. Values are now sorted before they are compared.

## Vacuity and idle properties

`P => Q` is vacuous if `P => FALSE` verifies, so a premise is one more mutant, and needs no code in the engine. Only implications under conjunctions, universal quantifiers and `[]` are probed;
under a disjunction, the answer would not be about the premise.

A check reports one violation, so a property that comes second in the configuration may never be the killer. The killed mutants are therefore checked again with only the properties
that have killed nothing, until a pass finds no new one. Turning a property off is an edit too.

## Time

Most mutants of any model fail within a few levels, and the unbounded ones never end. So all start side by side on one thread each. Only for a model that takes over 2 s do the unfinished ones run again, alone.
A limit in states would be repeatable, but on sets the count says little about the cost.

## The stock models

With one update, `outbox.m` has about 240 mutants. Each of its ten defect switches is a killed one. Most survivors remove a fault, tidy up volatile state or weaken fairness. Two were holes:
nothing required that a commit is counted, on which "never committed twice" rests, or that a process stops relaying with its lease. `Outbox.tla` had the first hole too. Each now has an invariant.
