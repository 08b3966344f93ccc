# A burst on slow disks deposed the leader

Case `burst-on-slow-disks-loses-leader`, found by an independent, model-run test of the log's fixes.

**Symptom.** With an fsync of 30 ms, 100 concurrent checks caused elections and timed out.

**Cause.** Each append had its own transaction, and [the detection of stalls](stalled-leader-disk.md) took the
resulting queue for one.

**Fix.** Only a disk that completes no task counts as stalled. Appends that wait together share one transaction.

**Test.** `simulation::slow_disks::a_burst_of_submissions_shares_its_writes_and_keeps_the_leader`.

**Cost.** None.
