# tla-stale-translation-unnoticed

- **Found by:** an independent, model-run test.
- **Symptom:** After an edit such as `<` to `<=` in a PlusCal algorithm, the old translation was verified without a warning.
- **Cause:** Only numbers, strings and assigned names were compared.
- **Fix:** Operators are compared too, with the token on each side, and so are assignments and `fair`. Comparisons and arithmetic are also searched in
  the other direction, which finds a removed guard. Of 35 translations, the only new warning was for a public one that is stale.
- **Rejected:** Verifying `chksum(pcal)`, which needs the translator's syntax tree. Edits such as reordered statements therefore still go unnoticed.
- **Test:** `tla_results::an_edited_operator_or_operand_of_an_algorithm_gives_a_warning`.
- **Cost:** None.
