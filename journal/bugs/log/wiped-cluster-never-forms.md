# A grown cluster could not form again

Case `wiped-cluster-never-forms`, found by an independent, model-run test of durability.

**Symptom.** After an addition and the loss of every disk, the nodes waited for a leader for ever.

**Cause.** An empty log lacked the cluster file's generation, so no node could campaign.

**Fix.** The nodes form a cluster with the file's generation, once all of them answer. A file can have a generation
without its added nodes, and wiped founders would then form a second cluster. So each id of a generation now holds the
number of nodes, and nodes record added nodes in their files. If the last change predates that, the nodes log the
remedy.

**Test.** `log_recovery::a_cluster_that_has_grown_forms_again_after_every_disk_is_lost`.

**Cost.** New ids in `generation` exceed 32 bits.
