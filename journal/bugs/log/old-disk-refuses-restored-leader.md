# An old disk refused a leader whose removal a restore had undone

Case `old-disk-refuses-restored-leader`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** That node never caught up. If its own removal was undone, it exited.

**Cause.** Its log revoked the leader's credential, and only the leader would have shown it the fork.

**Fix.** While it has no leader and its cluster file lacks such a removal, and before it exits, a node asks the others for their histories.
It renames its log if more than a third of the nodes follow a leader on the other side of a fork.

**Test.** `log_recovery::an_old_disk_follows_a_leader_whose_removal_a_restore_has_undone`.

**Cost.** A removed node exits up to one lease later.
