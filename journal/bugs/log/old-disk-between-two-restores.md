# Disks from between two restores blocked a recovery

Case `old-disk-between-two-restores`, found by an independent, model-run test of the log's fixes.

**Symptom.** Four current nodes of seven elected no leader beside two such disks.

**Cause.** Restore ids have no order, so those disks took the current generation for a discarded one, and counted as missing.

**Fix.** A candidate believes that only of more than a third of its nodes. A counter would not order two restores of one backup.

A leader of machine images from between two restores also ignored the announcements of current nodes. Two restores of one backup leave
symmetric logs, so only a clock can order them. A restore now records its time, and a leader ignores only nodes whose last restore is not later than its own.
If the clock went backwards between them, the [count of the nodes](../../design/promises-log.md#machine-images) still protects a restored cluster of over a third.

**Test.** `voter_poll::tests::a_third_of_the_disks_from_between_two_restores_does_not_block_a_recovery`, and
`simulation::restores::a_node_of_a_later_restore_ends_the_leader_of_images_from_between_two_restores`, which failed before. It replaces an expected failure that
asked for an order of two random ids.

**Cost.** None, since a leader [proves its quorum by a commit](suspended-leader-still-undoes-restore.md).
