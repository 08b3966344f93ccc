# A worker's backup could not be restored

Case `worker-backup-not-restored`, found by an independent, model-run test of the log.

**Symptom.** With `--voters coordinators`, the wiped coordinators waited for ever beside a worker's backup.

**Cause.** Only voters could campaign, and only a leader replicates.

**Fix.** A node without a vote campaigns when a candidate defers to it. The voters elect it, and it hands over once a
coordinator has caught up.

**Test.** `simulation::restores::any_backup_restores_however_late_and_outranks_the_lost_history`.

**Cost.** None.
