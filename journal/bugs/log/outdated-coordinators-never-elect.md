# Outdated coordinators never elected a worker

Case `outdated-coordinators-never-elect`, found by an independent, model-run test of the log's fixes.

**Symptom.** With `--voters coordinators`, no leader emerged once the coordinators had empty disks, or disks from before
an addition.

**Cause.** An outdated voter never polls, so it asked no worker to campaign. The request of a wiped one was dropped,
because its log lacks the generation.

**Fix.** That request is accepted from any node; the receiver's own poll decides. A worker also campaigns if it finds an
outdated voter after four failure timeouts without a leader.

**Test.** `simulation::restores::a_worker_leads_if_the_coordinators_lack_an_addition`.

**Cost.** More polls while there is no leader.
