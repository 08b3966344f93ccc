# A follower kept a run from before a restore

Case `restore-diverged-replica-verified`, found by an independent, model-run test of the operator's tools.

**Symptom.** A follower got its disk from before a restore. Once it led, a saved violation was shown as verified.

**Cause.** The restored cluster had the same term and leader as the lost one, so the old entries matched the new ones.

**Fix.** [Terms are unique, and a node verifies the history of each
leader](saved-result-lost-after-slow-restore.md).

**Test.** `simulation::restores::any_backup_restores_however_late_and_outranks_the_lost_history`.

**Cost.** None beyond that fix.
