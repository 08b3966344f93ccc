# Oversized violation ends incomplete

- **Found by:** An independent, model-run review of the code.
- **Symptom:** On a cluster, a violation whose result exceeds 256 MiB ended as incomplete. `replay` refused such a schedule
  from one machine too.
- **Cause:** A result must fit in one frame, and every input file had that limit.
- **Fix:** The log holds such a schedule compressed, and the reader expands it. `replay` reads a regular file of up to 4 GiB.
- **Not fixed:** A result that exceeds 256 MiB even then keeps its verdict, and omits the schedule with a warning.
- **Test:** `worker::backend::tests::an_oversized_violation_keeps_its_schedule`, with a smaller limit.
- **Cost:** A new optional field in the log.
