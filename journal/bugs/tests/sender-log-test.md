# Sender log test

- **Found by:** Repeated runs of the tests on a loaded machine.
- **Symptom:** `the_sender_log_replaces_the_expansion_of_surviving_levels` saw a second inventory. With random pauses of the
  process it failed 7 of 8 times.
- **Cause:** The test was wrong. A member that was descheduled for 0.4 s counted as a straggler and lost shards. Their new
  owner had not logged their earlier levels, so it rightly read the histories that the test had deleted.
- **Fix:** This test sets `ignore_speeds`. Its assertions are unchanged.
- **Test:** The same, which passed 12 of 12 times with those pauses.
- **Cost:** None.
