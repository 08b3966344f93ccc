# Smallest worker blocks run

- **Found by:** An independent, model-run test of histories of requests.
- **Symptom:** With workers of 128 MiB and 1 GiB, a run that needed 170 MiB on one member failed on the small one in every attempt. It then waited for a lost worker
  without a limit, or ended as incomplete, while the large one was idle.
- **Cause:** One member confirms a counterexample, and nothing selected it by memory. A repeated run avoided full disks, coordinators and the leader, but no small worker.
- **Fix:** If some workers have over an eighth more memory than the member that failed, the run is repeated on them. The margin keeps equal machines with slightly
  different default limits from causing attempts. If a worker arrives while others are excluded, and that attempt fails too, the run gets all workers once more.
- **Test:** `a_run_is_repeated_on_the_workers_with_more_memory` and the two tests after it in `crates/protocol/tests/scheduler.rs`.
- **Cost:** On unequal workers, a run that does not fit the cluster takes a further attempt per size of worker before it ends or waits.
