# A leader left before its removal was committed

Case `remove-leader-blip-no-leader`, found by an independent, model-run test of the log.

**Symptom.** A short partition during the removal of the leader of two voters left no leader.

**Cause.** The node exited once its last membership lacked its vote, and the other refused it once it was retired. The
committed membership still needed that vote.

**Fix.** It stays until it has no vote in the committed membership either, and is refused only once it has left the
membership.

**Test.** `simulation::availability::the_removal_of_the_leader_of_two_voters_survives_a_short_partition`.

**Cost.** None.
