# Old coordinators ignored the workers' logs

Case `coordinators-ignore-worker-logs`, found by an independent, model-run test of durability.

**Symptom.** With `--voters coordinators`, three old disks of nine replaced a saved violation by a verified run.

**Cause.** A recovery compared only the logs of voters, and a majority of the coordinators can be less than a third of
the nodes.

**Fix.** A recovery compares the logs of all nodes, and a worker with the longest log leads until a coordinator has
caught up. If the voters could be the old third, it needs enough workers too. The leader answers a client only once more
than a third of all nodes hold the log.

**Test.** `log_recovery::coordinators_that_are_a_third_of_the_nodes_confirm_no_run_alone` and
`voter_poll::tests::old_voters_that_are_a_third_of_the_nodes_do_not_recover_without_the_learners`.

**Cost.** Such a cluster neither confirms nor shows runs while at most a third of its nodes are up. After a power loss,
it takes 20 s to resume if over a sixth of the nodes stay down.
