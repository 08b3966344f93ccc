# Live report aborts node

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** A request for a run's report overflowed the stack of the node that served it.
- **Cause:** The trace was derived on the server's thread, which has a stack of 2 MiB.
- **Fix:** It is derived on the blocking thread, which has the stack for models.
- **Test:** `result_details::live_report_derives_a_trace_with_deep_values`.
- **Cost:** None.
