# A lagging log was taken for a backup

Case `lagging-log-taken-for-backup`, found by an independent, model-run test of the log's fixes.

**Symptom.** Of six nodes, three were wiped, one lagged and two started late. The lagging log led, and a saved violation
disappeared.

**Cause.** A restore resumes with two thirds of the nodes, and a log's content does not show whether it is a backup.

**Fix.** A node creates `log.used` beside a log that it has used. The documented restore copies only `log.redb`, so only
a log without that file resumes among wiped nodes while some are missing. Any other waits and logs why. An explicit
option would have broken the documented steps.

**Test.** `simulation::restores::a_lagging_log_beside_wiped_nodes_waits_for_the_missing_nodes`, and the original last
assertion of `wiped_voters_do_not_form_a_new_cluster_beside_a_log`.

**Cost.** One more file in the data directory. A backup in a directory that still has it needs all nodes.

**Logs of earlier releases** have no such file until their node is first admitted, and those releases wrote no other file on every node. Such a log
is equal to a backup, which must resume. The later runs are [imported](restored-images-lose-results.md) when their nodes return:
`the_runs_that_a_lagging_log_without_a_marker_lacks_are_imported_once`.
