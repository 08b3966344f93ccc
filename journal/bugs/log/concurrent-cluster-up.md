# Two first `cluster up` commands broke their directory

Case `concurrent-cluster-up`, found by an independent, model-run test of durability.

**Symptom.** The directory held the files of one command and the logs of the other.

**Cause.** The test for an existing cluster file and the creation were not atomic.

**Fix.** Both happen under a lock of the directory.

**Test.** `cluster_file::only_one_of_several_concurrent_creations_succeeds`.

**Cost.** None.
