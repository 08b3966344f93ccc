# A group member's `cluster add` failed after the change

Case `group-member-cannot-add-node`, found by an independent, model-run test of the log's fixes.

**Symptom.** The cluster had the new node, the shared cluster file lacked it, and the exit code was 4.

**Cause.** A user who cannot give the new file its old owner refused to replace it, because that owner may be outside
the group.

**Fix.** That user overwrites the file in place, which keeps its owner.

**Test.** `cluster_file::a_group_member_adds_a_node_and_the_file_keeps_its_owner`, which needs root.

**Cost.** That write first reserves its space with blank lines, and a reader that sees part of it repeats under the lock
(`a_reader_waits_for_a_writer_that_overwrites_the_file_in_place`). A power loss during the write can still tear the file. A user who
may not write the file is told to repeat the command as its owner.
