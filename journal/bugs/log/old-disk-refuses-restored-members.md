# One old disk made the current members exit

Case `old-disk-refuses-restored-members`, found by an independent, model-run test of the log's fixes.

**Symptom.** A restore undid some removals, and other nodes were removed afterwards. A node that then returned with an old disk and the current cluster file never
caught up. If it was the only voter, the two other members exited as removed.

**Cause.** It refused the nodes that its log had removed, although the generation of its cluster file conflicted with that log's.

**Fix.** Such a node refuses only the nodes that its file lists as removed, and does not exit for a removal that only its log holds.

**Test.** `log_recovery::an_old_disk_accepts_the_members_of_a_conflicting_cluster_file`, which failed before.

**Cost.** None. Without a change of the nodes after the restore, the generations do not conflict, and an old disk [still refuses them](old-disks-repeat-undone-removals.md).
Its files then equal those of a node that has been given an earlier cluster file, which must refuse a removed credential.
Test: `log_recovery::known_issue_an_old_disk_with_the_restored_cluster_file_accepts_its_members`.
- **Also seen:** In a later independent, model-run test, one old disk of five voters made the other four exit as removed, when one of them started 25 s before the rest.
