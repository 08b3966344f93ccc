# A wiped node that missed a restore blocked recoveries

Case `late-wiped-node-blocks-election`, found by an independent, model-run test of the log's fixes.

**Symptom.** Five restored nodes of six did not resume after a restart while the sixth ran with an empty disk and a
later cluster file.

**Cause.** A candidate ignored a later generation only if it came with a forked log.

**Fix.** A node without a log counts as missing if more than two thirds of its generation's nodes lack that generation.
Old disks and nodes that were down cannot account for so many.

**Test.** `voter_poll::tests::a_wiped_node_that_missed_a_restore_does_not_block_a_recovery`.

**Cost.** None.

**With fewer,** the [restore id](late-nodes-undo-restore.md) decides:
`two_thirds_recover_beside_a_wiped_node_that_missed_a_restore`.
