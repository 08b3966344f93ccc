# One later cluster file let old disks undo a restore

Case `one-old-disk-defeats-reverted-file-guard`, found by an independent, model-run test of the log's fixes.

**Symptom.** As in [old-disks-repeat-undone-removals](old-disks-repeat-undone-removals.md), if one of the three old disks kept its later cluster file. A node that
was added after the backup always does.

**Cause.** One settled answer disabled the check, which saw only the candidate's file. A poll by that node also overwrote the restored files of the others.

**Fix.** Each answer says whether its file was replaced. A recovery then needs two thirds of the log's nodes with the later file, or more than a third of that file's nodes.
A poll no longer changes such a file, unless it shows the log to be outdated.

**Not fixed.** Disks that only an earlier release has used have no record of their file, because its files listed no removals. That is part of the known issue.

**Test.** `log_recovery::one_later_cluster_file_does_not_make_old_disks_resume`, which failed before.

**Cost.** A cluster that has shrunk to a third needs the current file on two thirds of its nodes, instead of one.
