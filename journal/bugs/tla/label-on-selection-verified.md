# A label on a selection belonged to the other definition

Case `label-on-selection-verified`, found by an independent, model-run test of the TLA+ fixes.

**Symptom.** With `b:: P!1` in another definition, `P!b` selected `P!1`, and a false invariant was verified.

**Cause.** Labels are keyed by the span of their body, and the expansion of `P!1` has a span in `P`.

**Fix.** Such a body gets the span at which it is written.

**Test.** `tla_results::a_label_on_a_selection_belongs_to_its_own_definition`.

**Cost.** None.
