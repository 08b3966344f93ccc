# Stale fairness and labels unnoticed

- **Found by:** a model-run comparison of 170 stale translations that gave no warning with their fresh translations.
- **Symptom:** 158 had the same reachable actions and fairness, up to the names of labels. Five differed only in the fairness of a label without a
  reachable action, or in the position of `x := x`. Two had other fairness, and five had other steps at a generated label.
- **Cause:** The option `nof` skipped the comparison of fairness. The `+` of a label was ignored if the first caller of its procedure was `fair+`.
  A generated label, such as `Lbl_2`, is accepted before any statement.
- **Fix:** Under `nof`, only a `--fair` algorithm without processes may have fairness. A `+` is compared if any caller is weakly fair.
  The labeling rules of PlusCal give the statements that start a step, and a generated label must stand at exactly those.
- **Also fixed:** A false warning for `skip` before nested endless loops.
- **Comparison:** The translator accepted 2,555 random algorithms with macros, procedures and processes. Two fresh translations gave a warning: they
  jump to a label that the translator omits after an endless loop. After a random edit of the nesting, a label or a `skip`, 883 stale translations
  gave a warning. Two with other reachable actions gave none; there, one action stands for two equal ones. The warnings for 160 public files with a translation are unchanged.
- **Failed attempts:** Checking only the label that the traversal met gave false warnings, because `skip` has no conjunct. So did treating
  variables of two procedures with one name as one, and a call at the end of a branch before `return` as a tail call.
  The translator also labels a `with` that assigns a variable which the step before its block assigned, even after another label.
- **Test:** `tla_results::an_edit_of_the_fairness_*`, `fairness_is_compared_*`, and `*_generated_label_gives_a_warning`.
- **Cost:** None.
