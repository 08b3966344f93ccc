# `cluster up` failed right after SIGKILL

Found by an independent, model-run test.

**Symptom.** It exited with "Address already in use", in 1 of 11 immediate restarts.

**Cause.** The kernel kills the nodes only after their launcher has ended.

**Fix.** The launcher waits up to 5 s for a port. None of 11 restarts then failed.

**Test.** `log_recovery::cluster_up_waits_for_a_port_that_an_exiting_node_holds`.

**Cost.** A port that another program holds is reported 5 s later.
