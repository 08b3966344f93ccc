# Replay gone after exchanged values

- **Found by:** An independent, model-run test of the fixes. The variants with a later state and a renamed index come from reading the code.
- **Symptom:** `replay` exited with 0 after a step had moved out of a rule that was still enabled, if the edit also changed another state
  of the path, or the schedule had no checksums. So it did for a moved step whose array index, an enum value, was renamed.
- **Cause:** Four searches each covered one kind of edit. A step that applied had substitutes only if they led to the recorded states, or
  if it changed other fields. The checksum of the start state's fields omitted the keys, which the paths of changed fields include.
- **Fix:** One search gives substitutes to every step that does not lead to its recorded state, and continues with the step's own
  firing too. Without comparable checksums, every firing is a substitute. If the search is incomplete, the engine checks the model to the
  length of the schedule, and only a check without a violation gives 0. The checksum includes keys other than integers.
- **Rejected:** Making every firing a substitute for steps with checksums too. One fix in a model with several defects would be undecided.
- **Test:** In `edited_models`: `rules_that_exchange_values_*`, `exchanged_values_*` and `moved_step_is_not_harmless_after_its_index_is_renamed`.
  `split_is_not_harmless_without_comparable_checksums` now needs `--state-limit` to leave a fix undecided.
- **Cost:** The 37 defects of `models/suite.toml` keep their outcomes after their fixes, with and without checksums. Without them, a replay
  took up to 0.7 s instead of 0.1 s. Such a schedule is undecided in a model that has another violation or too many states.
