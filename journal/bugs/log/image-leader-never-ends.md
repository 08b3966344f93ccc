# A leader of restored images never ended

Case `image-leader-never-ends`, found by an independent, model-run test of the log's fixes.

**Symptom.** With `--voters coordinators`, it kept saving runs although every current worker reached it.

**Cause.** Since [late-node-undoes-restore](late-node-undoes-restore.md), only a leader's requests carried a later generation to it. Workers
without a vote elected none.

**Fix.** A node adopts a generation once more than a third of that generation's nodes have announced themselves with it.
A worker then leads, as in [outdated-coordinators-never-elect](outdated-coordinators-never-elect.md). Until then the workers log the cause.

**Test.** `simulation::restores::workers_without_a_vote_end_the_leader_of_a_restored_image`.

**Cost.** None.

**Later change.** Since a log [records its restores](late-nodes-undo-restore.md), one announcement is enough if the cluster has tripled:
`one_current_worker_ends_the_leader_of_a_restored_image`.
