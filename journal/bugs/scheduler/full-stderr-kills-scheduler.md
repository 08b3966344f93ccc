# A failed write to stderr ended the leader's scheduler

Case `full-stderr-kills-scheduler`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** After the volume of the leader's log file was full for 3 s, no run ended, although `cluster status` showed a healthy cluster.

**Cause.** The logging library reports a failed write with `eprintln!`, which panics. That ended the scheduler's task, which nothing awaited.

**Fix.** A failed write of a log line is ignored. A panic in the scheduler, the worker's session or timer, the listener or the revocations stops the node.
A panic in the task of one connection still ends only that connection, so that no request can stop one leader after another.

**Test.** `replicated_log::nodes_that_cannot_write_to_stderr_finish_a_run`, which failed before, and `node::tests::a_panic_in_a_task_stops_the_node`.

**Cost.** None.
