# Clients trusted the credential of a removed node

Case `client-trusts-removed-node`, found by an independent, model-run test of the operator's tools.

**Symptom.** A program with the credential of a removed node received models and acknowledged submissions.

**Cause.** The cluster file did not mark removed nodes, so the revocation list of a client was always empty.

**Fix.** The file has `removed_nodes`. A client refuses those credentials at any address, skips those addresses, and reads the
list again whenever it looks for the leader. The leader sends its own list, which covers removals by earlier versions, and the
client adds it to its file. A client whose file predates a removal, and that has not reached a leader since, cannot know of it.

**Test.** `cluster_file::clients_refuse_the_credential_of_a_removed_node`.

**Cost.** The cluster file has version 2, which earlier versions refuse. Clients now write to it.
