# A leader with a stalled disk kept leading

Case `stalled-leader-disk`, found by an independent, model-run test of the log.

**Symptom.** With fsync blocked on the leader, every read and write timed out.

**Cause.** Heartbeats bypass the disk, and nothing watched its queue.

**Fix.** A node whose current disk task is four failure timeouts old gives up its leadership, and neither answers nor
campaigns until the disk resumes.

**Test.** `simulation::availability::a_leader_whose_disk_stalls_is_replaced`.

**Cost.** A write that takes over about 5 s causes an election.
