# An upgraded run kept the old build's state count

Case `upgrade-keeps-old-state-count`, found by an independent, model-run test of the operator's tools.

**Symptom.** A run that was upgraded between its two searches was saved with the wrong count of the old build.

**Cause.** A change of the build discarded the ledger, but not the adjustments, which hold the counts and the layout of earlier
searches.

**Fix.** Before a leader schedules anything, it commits `ResetRuns` if a run has an epoch of another build. That discards the
ledger, the adjustments and an announced violation, and keeps the request.

**Rejected.** Letting `StartEpoch` discard them would change how the entries of an old log replay.

**Test.** `log::state::tests::a_reset_keeps_only_the_request_of_another_build`.

**Cost.** One more command in version 3 of the log. An upgraded run repeats all of its searches.
