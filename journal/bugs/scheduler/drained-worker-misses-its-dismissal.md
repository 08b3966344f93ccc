# A drained worker misses its dismissal

- **Symptom:** After SIGTERM a worker was drained in 70 ms, but exited only after 25 s, with a warning. `copies::a_terminated_worker_of_the_cluster_file_is_drained` failed in 2 of 24 concurrent runs.
- **Cause:** The leader dismisses a worker by closing its session. The worker waited for a watched value to become `None`, but it reconnects at once, and a watch shows only its last value. The new session did not say that it was leaving.
- **Fix:** It waits for a notification of the close, which it registers before it sends `Leaving`.
- **Test:** That test, only under load. The race has no deterministic one.
