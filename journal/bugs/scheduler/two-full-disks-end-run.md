# Two full disks end run

- **Found by:** An independent, model-run test of the fixes of the scheduler.
- **Symptom:** With full disks on two of three workers, in six nodes, a run ended as incomplete.
- **Cause:** The median disk was a full one.
- **Fix:** The reference is a higher quantile if a third of the nodes includes the median.
- **Test:** `a_run_is_repeated_if_most_workers_but_a_third_of_the_nodes_have_full_disks` in
  `crates/protocol/tests/scheduler.rs`.
- **Cost:** None.
