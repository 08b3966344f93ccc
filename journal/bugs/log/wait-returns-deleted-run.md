# A deposed leader returned a deleted run

Case `wait-returns-deleted-run`, found by an independent, model-run test of durability.

**Symptom.** A `wait` that started after an acknowledged `delete` got the result of that run.

**Cause.** The leader skipped the confirmation of its leadership if it applied the run's end during the request. That
end can have been committed long before, while its own fsync was delayed.

**Fix.** It confirms its leadership before every answer.

**Test.** `simulation::stale_reads::an_isolated_leader_does_not_return_a_run_whose_end_it_applies_late`.

**Cost.** One round trip to the voters at the end of each run.
