# Overflow ends required walks

- **Found by:** An independent, model-run test of the fix of [pause-changes-verdict-of-walks](pause-changes-verdict-of-walks.md).
- **Symptom:** A hidden violation of 5 steps was "verified", because an earlier walk had overflowed a counter.
- **Cause:** The sequence ended at its first finding, also if that was no violation.
- **Fix:** It goes on, and the quota is charged for the replay.
- **Test:** `view_walks::an_overflow_does_not_end_the_later_walks`.
- **Cost:** Such a specification uses its whole quota.
