# Concurrent removals lost the quorum

Case `concurrent-removes-lose-quorum`, found by an independent, model-run test of the log.

**Symptom.** Two `cluster remove` commands both passed the check for a quorum, which together they broke.

**Cause.** The check counted retired voters, and was not serialized.

**Fix.** The leader validates and commits one removal at a time, and leaves out retired nodes. It also changes the
voters only to a set of which a majority is up.

**Test.** `log_recovery::concurrent_removals_keep_a_quorum`.

**Cost.** None.
