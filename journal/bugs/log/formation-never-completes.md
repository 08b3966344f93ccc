# An interrupted formation could not be repeated

Case `formation-never-completes`, found by an independent, model-run test of the log.

**Symptom.** If the first candidate failed after the others had voted, no cluster ever formed.

**Cause.** openraft's `initialize` refuses a node that has voted.

**Fix.** The founder appends the first entry itself, and starts an ordinary election.

**Test.** `simulation::availability::the_cluster_forms_if_its_first_candidate_fails_after_the_votes`.

**Cost.** None.
