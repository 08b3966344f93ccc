# A node discarded its log during a recovery

Case `outdated-log-blocks-recovery`, found by an independent, model-run test of the log.

**Symptom.** Five of seven nodes never resumed after a power loss if one had missed an addition.

**Cause.** That node renamed its log at the first poll, and then counted as wiped.

**Fix.** Histories now tell a log that lags from one that has forked. An outdated log still never campaigns, but it
votes and catches up, and is renamed only if the leader lacks its committed entries.

**Test.** `simulation::availability::a_log_that_missed_an_addition_counts_towards_a_recovery`.

**Cost.** None.
