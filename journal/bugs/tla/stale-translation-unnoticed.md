# Stale translation unnoticed

- **Found by:** an independent, model-run test.
- **Symptom:** After an edit of a PlusCal algorithm, such as `<` to `<=` or reordered statements, the old translation was verified without a warning.
- **Cause:** Only single tokens, and later triples of tokens, were compared, without their order.
- **Fix:** The algorithm is parsed. Its statements are compared with the actions of the translation along the control flow, and so are its
  definitions, initial values, process identifiers and fairness.
- **Measured:** With the translator as a black box, on public and generated algorithms and mutations of them. Of 3,183 fresh translations, 11 gave a
  warning; the three examined had an empty body or a number as a parameter. Of 1,434 stale ones, 170 generated ones
  [gave none](stale-fairness-and-labels-unnoticed.md). Of 31 public translations, one gives a warning, and is stale.
- **Rejected:** Verifying `chksum(pcal)`, which needs the translator's syntax tree, and which many translations lack.
- **Test:** `tla_results::reordered_statements_*`, `an_edit_of_the_control_flow_*` and `an_edited_operator_or_operand_*`.
- **Cost:** Fairness from the translator's command line gives a warning. Put the option in the file, as in `PlusCal options (wf)`.
