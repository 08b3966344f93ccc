# The search for a tie in a `CHOOSE` ignored a limit

Case `choose-tie-check-panics`, found by an independent, model-run test of TLA+ semantics.

**Symptom.** "evaluation depends on more than its queries" under a `SYMMETRY`, if the predicate does not terminate on a later
element.

**Cause.** The search discarded every fault. After a limit in a nested tree, the rest of the action was recorded into that tree.

**Fix.** The search has a budget, and recovers only as
[unsupported-message-internal-error](unsupported-message-internal-error.md) describes. If it exceeds the budget, the
result names the `CHOOSE` as a possible asymmetry.

**Test.** `regressions::a_choice_ignores_limits_on_the_elements_after_the_chosen_one`.

**Cost.** That remark may name a `CHOOSE` of that rule which has no tie.
