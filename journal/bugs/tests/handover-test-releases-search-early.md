# The test of a handover released its search too early

`a_worker_that_is_terminated_in_a_run_hands_its_shards_over` timed out once, with a load of 180 on 32 cores. It was not reproduced.

- **Probable cause, by reading:** The test released the search once the leader's status said "leaving". The leader's request to the worker follows that, and the remaining
  levels take milliseconds. A worker that gets the request at the audit's breakpoint can no longer hand over.
- **Fix:** The engine logs the request, and the test also waits for that line. No limit or assertion has changed.
