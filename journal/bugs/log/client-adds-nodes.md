# The client credential could add nodes

Case `client-adds-nodes`, found by an independent, model-run test of the operator's tools.

**Symptom.** With `client.pem` and an empty `node.pem`, `cluster add` succeeded.

**Cause.** Only the client checked the permission, by the existence of a file.

**Fix.** The leader accepts an addition only from a peer with a node credential. `cluster add` signs one in memory with
`ca-key.pem`, or uses the shared `node.pem`.

**Test.** `access::the_leader_refuses_an_addition_with_the_client_credential`.

**Cost.** None.
