# Restored machine images confirm results that are later lost

Case `durability-restored-images-lose-results`, found by an independent, model-run test of durability.

**Symptom.** Images of two nodes from before a growth to six, cut off from the other four, confirmed a run for a client
with the old cluster file. After the partition, that id named another run.

**Cause.** The images are a quorum of their own membership.

**Fix.** A client records every later generation that a leader shows it, and then refuses the old leader. When the
partition ends, the restored nodes rename their logs, which keeps the runs that they confirmed.

**Not fixed, and why no fix exists.** The bug remains for a client that never saw the later generation. Take two
executions. In the first, the two nodes lose power, restart and serve that client. In the second, their images are taken
at that moment, the cluster grows, and the images are restored behind a partition. The nodes and the client have the
same files and receive the same messages in both, so they act alike. The first must confirm the run, or no cluster
survives a power loss. So the second confirms it too, under an id that the other four have used. Telling the two apart
needs state that no image includes, or a bound on the length of a power loss. Limiting the size of one addition does not
help, because the images may be any number of additions old.

**Test.** `cluster_file::clients_refuse_the_credential_of_a_removed_node` checks that a client records the generation.
`node_changes::known_issue_a_run_that_restored_machine_images_confirm_is_kept` shows what remains.

**Cost.** None.
