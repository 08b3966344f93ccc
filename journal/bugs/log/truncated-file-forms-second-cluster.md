# A truncated cluster file formed a second cluster

Case `truncated-file-forms-second-cluster`, found by an independent, model-run test of the operator's tools.

**Symptom.** A wiped node 0, whose file ended after the first node, led a cluster of one and acknowledged submissions that were
then lost.

**Cause.** The nodes are the end of the file, so a prefix was a valid file with the same id and generation.

**Fix.** Version 2 of the file has `node_count`. For files of version 1, a client states how many nodes its own file lists, and
does not use a leader that knows fewer.

**Test.** `cluster_file::every_truncated_file_is_refused` and `a_client_refuses_a_leader_that_lacks_some_of_its_nodes`.

**Cost.** A file whose nodes are edited by hand needs a matching `node_count`.
