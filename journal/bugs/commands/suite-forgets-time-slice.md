# Suite forgets time slice

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `suite --deadline` reported a run as not begun, although its time slice had found a violation.
- **Cause:** The report of a time slice was discarded.
- **Fix:** The run continues with the violation as its announcement, and a stopped run reports the slice if that got further.
- **Test:** `stopped_walks::suite_keeps_what_a_time_slice_found`.
- **Cost:** None.
