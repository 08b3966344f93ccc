# One full disk ends run

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** One nearly full disk ended a spilling run as incomplete, although the other workers could verify it.
- **Cause:** Every repetition included that worker.
- **Fix:** Workers report their free space. If the member that failed has under half of the median, the run is repeated
  without such members.
- **Test:** `a_run_is_repeated_without_a_member_whose_disk_is_full` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** None.
