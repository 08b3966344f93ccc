# Replay harmless after naming disjunct

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** `replay` said "not-applicable" after a disjunct was moved into a named action.
- **Cause:** A step belongs to its innermost named action, so the outer one no longer had it.
- **Fix:** A blocked step is undecided if the named disjuncts of its action have changed and one is enabled. For a disjunct
  that moved elsewhere, or a Murphi rule that was split, a bounded search tries the rules that the schedule does not name in
  its place.
- **Later:** [The search was extended](replay-harmless-after-three-way-split.md) to all rules.
- **Test:** `edited_models::disjunct_that_gets_a_name_is_not_harmless` and `rule_that_is_split_is_not_harmless`.
- **Cost:** References have the optional field `nested_checksum`, which earlier versions refuse.
