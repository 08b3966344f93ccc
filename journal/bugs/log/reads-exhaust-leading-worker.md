# Reads exhaust leading worker

- **Found by:** An independent, model-run test of the cluster.
- **Symptom:** While a worker of 128 MiB led, four clients that read a run with a model of 4 MB ended another run as out of memory, for good.
- **Cause:** Every answer decodes and encodes its whole run, in memory that no search can spill. The scheduler took the exhaustion for final.
- **Fix:** A run that exhausts the leader is repeated on the other workers. The leader decodes one saved run at a time, and frees it before it sends the answer.
- **Test:** `a_run_that_exhausts_the_leader_is_repeated_on_the_other_workers` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** A run that fits nowhere can take one more attempt.
- **Still open:** The answers have no share of the pool. So they can still take the leader past its limit, and end a run that needs its memory too.
  Test: `workers::known_issue_the_answers_of_a_leader_fit_its_memory_limit`.
