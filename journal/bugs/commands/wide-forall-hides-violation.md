# A wide quantifier turned a violation into exit code 2

Case `wide-forall-hides-violation`, found by an independent, model-run test of the commands.

**Symptom.** With a guard `\A i, j \in 1..400 : P`, the confirmation of a counterexample exceeded the limit of 100,000 nested levels.

**Cause.** The interpreter solved each element of a universal quantifier within the continuation of the previous one.

**Fix.** An element that assigns nothing continues in a loop. That covers guards, initial predicates, and conditions on variables
that are already assigned. The order of the successors is unchanged.

**Test.** `tla_results::a_wide_universal_quantifier_in_an_action_needs_no_nesting`.

**Cost.** A `Print` in a later disjunct of such an element now precedes those of the following conjuncts.
