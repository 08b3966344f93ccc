# Reconnecting worker blocks substitutes

- **Found by:** An independent, model-run test of histories of requests.
- **Symptom:** The only worker of six nodes lost all large packets, and so reconnected every 4 s. No run ended, because the coordinators never searched.
- **Cause:** The 60 s before [the coordinators search](third-holds-every-worker.md) began again with each message of any worker.
- **Fix:** Only a worker counts that has served its backoff, or whose session has lasted 60 s. The case ends after 73 s.
- **Test:** `a_coordinator_searches_while_the_only_worker_keeps_reconnecting` and the test after it in `crates/protocol/tests/scheduler.rs`.
- **Cost:** A worker that recovers after many evictions can have the coordinators beside it until its backoff ends.
