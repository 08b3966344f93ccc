# One forked log replaced five at an upgrade

Case `one-log-outweighs-five-at-upgrade`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** Five nodes of six renamed their logs, and a saved violation read as verified.

**Cause.** Formats 1 and 2 have no commit index, so only the fork seemed to have committed entries.

**Fix.** Where such a log diverges from another, its first own entry counts as committed if most voters and most nodes hold it.

**Test.** `voter_poll::tests::one_fork_does_not_outweigh_five_logs_without_a_commit_index`.

**Cost.** None.
