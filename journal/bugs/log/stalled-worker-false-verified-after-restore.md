# A worker reported a lost run under a reused id

Case `stalled-worker-false-verified-after-restore`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** A worker whose disk was stalled during a restore ended a violating run of the restored log as "verified".

**Cause.** Run ids and epochs repeat after a restore, and a worker reports what it holds to every new leader.

**Fix.** A worker opens a session with the unique term of its last leader and the highest id that it holds. The leader's history must
contain that term, and must have assigned that id in that term or earlier. Otherwise the leader confirms its quorum, and has the worker's
process restart. The worker's own log cannot decide this, because it may lag behind the runs that it computes.

**Test.** `simulation::restores::a_leader_refuses_a_worker_whose_term_or_run_a_restore_has_discarded`.

**Cost.** One more round trip when a session opens.
