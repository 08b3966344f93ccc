# A node that missed an addition needed twice its disk space

Case `outdated-log-fills-disk`, found by an independent, model-run test of the operator's tools.

**Symptom.** A node whose log took over half of its disk exited after it had been down during a `cluster add`.

**Cause.** It renamed its log, and then received every run again.

**Fix.** [A log that only lags is kept](outdated-log-blocks-recovery.md).

**Test.** `simulation::availability::a_log_that_missed_an_addition_counts_towards_a_recovery`.

**Cost.** None.
