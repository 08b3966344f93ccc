# Memory of stopped run exceeds limit

- **Found by:** Repeated runs of the tests on a loaded machine.
- **Symptom:** `one_evaluation_cannot_take_a_worker_past_its_memory_limit` measured 194 MiB under a limit of 192 MiB. In 50
  repetitions no peak passed its limit, but three were 5 to 24 MiB above the usual one.
- **Cause:** By reading, the compilation of a stopped run outlived its lease. The next run took that memory
  as foreign, reused its pages, and so had that much beyond its limit.
- **Fix:** The compiling thread holds the lease, and a new lease waits until stopped runs have returned their memory.
- **Test:** `memory_pool::tests::a_run_starts_after_a_stopped_run_has_returned_its_memory`.
- **Cost:** A run starts up to 2 s later if a stopped run still holds an eighth of its limit.
