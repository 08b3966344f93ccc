# Suite overflows queue

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** A suite of 128 runs of a 300 kB model, on one worker with 256 MiB, ended half of them as incomplete.
- **Cause:** The queue had become bounded by the workers' memory, and a suite did not repeat a refused submission.
- **Fix:** A suite submits the run again until the queue takes it, or a deadline or signal stops the suite.
- **Test:** `concurrent_runs::a_suite_waits_while_the_queue_is_full`.
- **Cost:** Up to 10 retries, or about 5 MiB, per second. A suite also waits for a queue that other clients have filled.
