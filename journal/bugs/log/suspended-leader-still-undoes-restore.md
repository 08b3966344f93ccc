# A suspended leader still undid a restore

Case `suspended-leader-still-undoes-restore`, found by an independent, model-run test of the log's fixes.

**Symptom.** One suspended leader made the restored nodes rename their logs, if the backup was imported or it resumed during a failover.

**Cause.** A request of a leader or a candidate shows only that its sender once had a quorum. [The first fix](suspended-leader-undoes-restore.md)
asked for more only of a log with a restore id, or of a node that followed another leader. Likewise, empty logs adopted the generation of such a
request, and a client wrote it into its cluster file.

**Fix.** A node gives up its log, or adopts a generation that its log lacks, only for a sender that has had a quorum since this process entered its
history. An [admission](../../design/restarted-members.md) is such a proof: the leader learns a number, and then commits an entry. A process that is admitted
already asks for the admission of a number that depends on its term, so an earlier one does not count. This needs no clock, and replaces the wait of
30 leases. A log that only lags is not asked to wait, because the leader may need its vote; it gets the generation by replication. A leader also
confirms its quorum before it tells a client a later generation.

**Test.** `simulation::stale_leaders` and `node_changes::a_leader_without_a_quorum_does_not_change_the_cluster_file_of_a_client`. All five failed before.
`only_a_leader_that_keeps_its_quorum_replaces_a_restored_log` took 40 s of requests for a quorum. It now requires that 45 s of them replace no
log, and that a leader which issues the admission replaces one within 2 s.

**Cost.** One more entry before a forked log is replaced, and one round of heartbeats for a client with an old cluster file.
