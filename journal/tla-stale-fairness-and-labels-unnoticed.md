# tla-stale-fairness-and-labels-unnoticed

- **Found by:** a model-run comparison of 170 stale translations that gave no warning with their fresh translations.
- **Symptom:** 158 had the same reachable actions and fairness, up to the names of labels. Five differed only in the fairness of a label without a
  reachable action, or in the position of `x := x`. Two had other fairness, and five had other steps at a generated label.
- **Cause:** The option `nof` skipped the comparison of fairness. The `+` of a label was ignored if the first caller of its procedure was `fair+`.
  A generated label, such as `Lbl_2`, is accepted before any statement.
- **Fix:** Under `nof`, only a `--fair` algorithm without processes may have fairness. A `+` is compared if any caller is weakly fair.
- **Not fixed:** Generated labels. That needs the translator's rules for inserting them; it was not attempted.
- **Test:** `tla_results::an_edit_of_the_fairness_*`, `fairness_is_compared_*`, and `known_issue_an_obsolete_generated_label_*` as an expected failure.
- **Cost:** None.
