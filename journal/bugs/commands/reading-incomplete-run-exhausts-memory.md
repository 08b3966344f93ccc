# Reading incomplete run exhausts memory

- **Found by:** An independent, model-run test of the engine.
- **Symptom:** Clients and nodes needed 1 GiB to describe a run that had stopped at 128 MiB.
- **Cause:** The description parses the model, which evaluates constants, and had no limit.
- **Fix:** The evaluation stops after 32 MiB or 2 s. The remaining constants are shown as source text.
- **Test:** `result_details::reader_of_an_incomplete_run_does_not_evaluate_a_large_constant`.
- **Cost:** None.
