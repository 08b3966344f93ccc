# Old disks of all voters undid a restore that had undone a removal

Case `old-coordinators-undo-restore-after-removal`, found by an independent, model-run test of the log's fixes.

**Symptom.** As in [old-coordinators-undo-restore](old-coordinators-undo-restore.md), but after a removal, and with only one or two restored workers up.

**Cause.** Three old disks were more than a third of the eight nodes of their own logs, so they won the fork.

**Fix.** If a forked log has discarded the candidate's generation, the candidate's side must also exceed a third of the nodes of the cluster file.

**Test.** `voter_poll::tests::old_voters_from_after_an_undone_removal_wait_for_the_restored_nodes`, which failed before.

**Cost.** None.
