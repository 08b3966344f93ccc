# Disks from between two restores blocked a recovery

Case `fixlog-old-disk-between-two-restores`, found by an independent, model-run test of the log's fixes.

**Symptom.** Four current nodes of seven elected no leader beside two such disks.

**Cause.** Restore ids have no order, so those disks took the current generation for a discarded one, and counted as missing.

**Fix.** A candidate believes that only of more than a third of its nodes. A counter would not order two restores of one backup.

**Open.** A leader of machine images from between two restores still ignores announcements:
`known_issue_a_generation_of_a_later_restore_is_not_discarded`.

**Test.** `voter_poll::tests::a_third_of_the_disks_from_between_two_restores_does_not_block_a_recovery`.

**Cost.** None, since a leader [proves its quorum by a commit](relog-suspended-leader-still-undoes-restore.md).
