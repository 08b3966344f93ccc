# Skipped liveness loses violation

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** A skipped temporal property that cannot be evaluated lost or replaced a safety violation.
- **Cause:** The naming, the confirmation and the trace of a schedule each evaluated liveness conditions.
- **Fix:** They do so only for a run that checks liveness. A limit in an unclaimed property no longer ends a replay, but
  still keeps it from being harmless.
- **Test:** `confirmation::skipped_property_*` and `failure_of_a_skipped_property_*`.
- **Cost:** None.
