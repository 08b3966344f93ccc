# The backup of a node that was catching up made the replicas diverge

Case `backup-during-catch-up-false-verified`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** After the restore of such a backup, a repeated `--key` was refused on one node only. Its ids then shifted, and a violating model was saved as "verified".
`runs --limit` also listed too few runs.

**Cause.** Ended runs are stored before their snapshot. After the restore those rows were from a lost history. New runs replaced them, but their keys
still selected the ids.

**Fix.** A lookup by key returns only runs that have that key. A listing counts only the rows that the log has reached. Removing such rows at a start would
not cover a node that keeps running during the restore, and would restart every interrupted transfer.

**Test.** `store::runs::tests::the_rows_of_a_lost_history_affect_no_command_and_no_listing`, which failed before.

**Cost.** None.
