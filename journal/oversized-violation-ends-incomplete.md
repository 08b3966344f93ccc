# oversized-violation-ends-incomplete

- **Found by:** An independent, model-run review of the code.
- **Symptom:** On a cluster, a violation whose result exceeds 256 MiB ended as incomplete.
- **Cause:** A result must fit in one frame.
- **Fix:** The result keeps its verdict, property and length, and omits the schedule with a warning.
- **Not fixed:** Only a check on one machine gives that schedule.
- **Test:** `worker::backend::tests::an_oversized_violation_keeps_its_verdict`, with a smaller limit.
- **Cost:** None.
