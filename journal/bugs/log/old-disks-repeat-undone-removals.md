# Old disks undid a restore that had undone many removals

A cost of [shrunk-cluster-never-resumes](shrunk-cluster-never-resumes.md), which was listed as a known issue.

**Symptom.** Of nine nodes, five or six were removed, and a run was deleted. A backup from before was restored, and a second run was saved. Then three nodes returned
on old disks, with the restored cluster file. They elected a leader, and the first run was deleted again. With three remaining nodes, the second run was missing too,
even if the restored nodes had started first.

**Cause.** The old logs neither poll nor accept the nodes that they have removed. A file without those removals also belongs to a shrunk cluster that cannot write it,
or that lost power during a removal. Both must resume.

**Fix.** A node records in its log's database which removals its cluster file has listed. If the file lacks one of them later, somebody has replaced it. Unless two thirds
of the log's nodes answer [with the later file](one-old-disk-defeats-reverted-file-guard.md), a recovery then needs more than a third of the file's nodes. On real processes, both runs survive with three and with four remaining nodes,
whichever side starts first.

**Test.** `log_recovery::an_old_disk_with_the_restored_cluster_file_does_not_repeat_undone_removals`, which failed before, and
`voter_poll::tests::old_disks_from_after_many_undone_removals_wait_for_the_restored_nodes`, which was the expected failure.

**Cost.** One write per removal and node. If a tool overwrites the files of a cluster that has shrunk to a third with the first one, that cluster waits for the current file,
and logs why. Read-only files resume as before.

## What remains

Old disks that keep their later cluster file, or whose file has never listed the removals, still resume:
`log_recovery::known_issue_an_old_disk_with_its_own_cluster_file_does_not_repeat_undone_removals`. They have the files of the shrunk cluster after a power loss.

No restored log is discarded when they meet. A restored node that is one of their members renames its log, and its runs are imported, except those that the old log has
deleted. A removed one keeps its log, and exits or goes on with the other removed ones. The old side cannot give way either:

| Evidence of the restore | Why it proves nothing |
|---|---|
| The removed nodes | Machines that were removed for good can restore a backup among themselves, and must not end the cluster. |
| A member with a restored log | Such members are at most a third, so they may be old disks from a restore that the operator gave up. |
| A new generation for each restore | Not built. Clients would refuse the old side, but the documented restore of the same backup with the current file would stop working. |
