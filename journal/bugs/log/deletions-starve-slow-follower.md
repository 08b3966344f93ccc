# Repeated deletions kept a slow follower from catching up

Found from a lead of an independent, model-run test of clients' histories, and reproduced in the log simulation.

**Symptom.** A wiped node never caught up while a run was deleted every 2 s and a snapshot took 10 s to arrive.

**Cause.** Each deletion takes a snapshot and purged every entry before it, so the follower needed the next snapshot. Any deletion during the transfer
of the ended runs also discarded the snapshot.

**Fix.** The leader keeps the entries that a live follower lacks, and purges them once it has them. A snapshot is discarded only if one of its runs was deleted before it was copied.

**Test.** `simulation::slow_disks::a_snapshot_that_outlasts_several_deletions_catches_a_node_up`, which failed before.

**Cost.** The entries of a recently deleted run stay on the leader's disk while a follower catches up.
