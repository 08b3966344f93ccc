# A reused address made every cluster file invalid

Case `readded-address-stops-every-node`, found by an independent, model-run test of the log's fixes.

**Symptom.** After the address of a removed node was added again from an old cluster file, no node could start.

**Cause.** A regression of [undone-add-blocks-later-adds](undone-add-blocks-later-adds.md): the
placeholder hid the address from the client's check, and the nodes then listed it twice.

**Fix.** The leader refuses the addresses of removed nodes in its own cluster file. No update of a file lists an address
twice.

**Test.** `log_recovery::an_interrupted_addition_can_be_undone_and_a_completed_one_repeated`.

**Cost.** None.
