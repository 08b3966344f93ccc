# With an earlier cluster file, a moved cluster waits while one node is down

Case `reverted-file-blocks-cluster-above-a-third`, found by an independent, model-run test of the log's fixes.

**Symptom.** Three nodes were added, and the first three removed. A tool then deployed the file of six nodes again, and two members restarted. They waited, and asked for the current file.

**Cause.** That is the cost of [old-disks-repeat-undone-removals](old-disks-repeat-undone-removals.md), which the pages had understated: it depends on the nodes that answer.

**Not fixed.** The two have the files and the answers of two old disks after the restore of a backup of the six. Resuming would lose that cluster's runs, whereas
copying the current file ends the wait. The pages now state the condition, and the known issues list it.

**Test.** `voter_poll::tests::known_issue_a_moved_cluster_recovers_with_an_earlier_cluster_file`.
