# Slow workers made every submission time out

Case `slow-workers-block-submit`, found by an independent, model-run test of the log's fixes.

**Symptom.** With `--voters coordinators` and an fsync of 600 ms on the workers, `submit` exited with 3.

**Cause.** [The wait for the workers' copies](coordinators-ignore-worker-logs.md) ended after 1 s, and each
repetition appended another entry to wait for.

**Fix.** The leader waits for as long as enough nodes are up.

**Test.** `simulation::slow_disks::the_leader_waits_for_the_copies_of_slow_workers`.

**Cost.** None.
