# Corrupt adjustments wrong count

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** After one bit of `adjustments.json` was flipped, a resumed check was saved as verified with a wrong count.
- **Cause:** That file holds the counts of an earlier search, and had no checksum.
- **Fix:** It has one. After a mismatch the run repeats its earlier searches.
- **Test:** `runner::directory::tests::damaged_adjustments_are_discarded`.
- **Cost:** None.
