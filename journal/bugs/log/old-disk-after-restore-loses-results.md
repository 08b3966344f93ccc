# An old disk outranked a restored cluster

Case `old-disk-after-restore-loses-results`, found by an independent, model-run test of the operator's tools.

**Symptom.** After a restore, one disk of six from before it led, and removed the results that were saved since.

**Cause.** The restored log continued from the backup's term, and the poll preferred the lost history's higher term.

**Fix.** A poll compares histories. If two logs each have committed entries that the other lacks, the side that more
than a third of the nodes hold recovers, provided that the other side has at most a third. The others rename their logs.
Otherwise the nodes wait, and log the cause. Terms from the clock would order the histories too, but results would then
depend on clocks.

**Test.** `simulation::restores::any_backup_restores_however_late_and_outranks_the_lost_history` and
`voter_poll::tests::only_the_side_of_a_fork_with_more_than_a_third_recovers`.

**Cost.** A poll carries one log id for each past leader.
