# One old disk of two voters left the cluster without a leader

Case `old-coordinator-blocks-election`, found by an independent, model-run test of the log's fixes.

**Symptom.** With `--voters coordinators`, a restore had undone the removal of one of two coordinators. The other returned with its old disk, and no leader was elected.

**Cause.** By reading, it [refuses the node that its log has removed](old-disk-refuses-restored-members.md), which needs its vote.

**Not fixed**, for the reason given there. The known issue now names this effect. With an empty disk on that node, the cluster resumes.

**Test.** `log_recovery::known_issue_an_old_disk_with_the_restored_cluster_file_accepts_its_members` shows the refusal.
