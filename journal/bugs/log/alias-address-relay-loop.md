# Calls circulated between two names of one address

Case `alias-address-relay-loop`, found by an independent, model-run test of the operator's tools.

**Symptom.** After `cluster add` with another name of a worker's address, that worker used a whole core and twice its
memory limit.

**Cause.** A node forwarded every call for another id, unless the address equalled its own as a string.

**Fix.** Only a frame that is sent to a relay is forwarded, and only once. The added node stays down until it is
removed.

**Test.** `service::tests::a_direct_call_for_another_node_is_not_forwarded`.

**Cost.** One byte in each frame.
