# Overflow claims counterexample

- **Found by:** An independent, model-run test of the fixes of the scheduler.
- **Symptom:** A correct model with 2^140 states claimed a possible counterexample after a repetition, and waited for a
  missing worker. Once it ended with a ledger imbalance.
- **Cause:** Level order after closure order was taken for a violation, and only memory knew of the overflow. The overflow
  counted as a lack of resources. By reading, a level was also derived from the saturated total of a shard.
- **Fix:** Only a violation that was met is claimed. An overflow ends the run at once, and a saturated total is one.
- **Test:** `spaces::a_count_overflow_waits_for_no_missing_worker`. The imbalance was not reproduced.
- **Cost:** A run that resumes in level order claims its violation only when it meets it again.
