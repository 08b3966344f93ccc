# Restored machine images confirm results that are later lost

Case `restored-images-lose-results`, found by an independent, model-run test of durability.

**Symptom.** Images of two nodes from before a growth to six, cut off from the other four, confirmed a run for a client
with the old cluster file. After the partition, that id named another run.

**Cause.** The images are a quorum of their own membership.

**Fix.** A client records every later generation that a leader shows it, and then refuses the old leader. When the
partition ends, the restored nodes rename their logs, and then have the leader import the runs that it lacks. That also keeps the
runs of a log that returns after two thirds of the nodes have formed an empty cluster, or after a restore.

- A marker file stays beside the renamed log until the import is committed, so a crash only repeats it.
- A live run is recognized by its key and request id. A deleted one has no rows, so the state records the term of each submission, as ranges
  of ids. A term and a first id identify a run in every diverged log. One checksum per deleted run would grow every snapshot without a bound.
- The same ranges hold the earlier ids of imported runs, so their handles still select them.
- A renamed log's deletions apply to imported runs only. So a lagging copy restores no deleted run, and an old disk deletes none that a backup has restored.

**Why the images must confirm runs, and a bare id can change.** Take two
executions. In the first, the two nodes lose power, restart and serve that client. In the second, their images are taken
at that moment, the cluster grows, and the images are restored behind a partition. The nodes and the client have the
same files and receive the same messages in both, so they act alike. The first must confirm the run, or no cluster
survives a power loss. So the second confirms it too, under an id that the other four have used. Telling the two apart
needs state that no image includes, or a bound on the length of a power loss. Limiting the size of one addition does not
help, because the images may be any number of additions old.

**Test.** `cluster_file::clients_refuse_the_credential_of_a_removed_node` checks that a client records the generation.
`node_changes::a_run_that_restored_machine_images_confirm_is_kept`,
`log_recovery::a_late_log_keeps_its_runs_after_a_new_cluster_has_accepted_one` and `store::imports::tests` check the import.
`node_changes::known_issue_a_run_that_restored_machine_images_confirm_keeps_its_id` shows the changed id.

**Cost.** A snapshot holds one range per leader that accepted runs. A handle selects nothing between the end of the old leader and the import.
