# Two tests awaited members that could not reach their breakpoint

Both timed out once, with a load of 300 on 32 cores. Their clusters were inspected before the timeout.

- **`phase_faults::check_faults`** set the next breakpoint only after the victim's port had closed, which took 3.7 s. The next epoch had started by then. Two members had
  passed the test for level 3, and waited at its barrier for the two that were held. The test now sends the signal and sets the breakpoint at once.
- **`saved_runs::interrupted_local_cluster_resumes_on_the_same_nodes`** awaited two members, but one had been evicted as too slow, as documented.
  Its runs with `--full-width` now have `--keep-slow-workers`, like those of `TestCluster::submit_model`.

In the same run, `token_workers::a_run_survives_its_leader_*` had the right result, but a member without states. A worker that joins a small run after the survivors have taken
the lost range gets none, by design. With the join delayed by 15 s, three of three runs failed. With `rebalance_threshold=1000`, which the test now sets, three of three passed.

No limit, model or assertion has changed.
