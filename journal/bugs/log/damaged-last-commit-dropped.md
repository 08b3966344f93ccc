# A damaged last commit was dropped silently

Case `damaged-last-commit-dropped`, found by a review of this journal.

**Symptom.** With one flipped bit in the last entry of a backup, the node started without a warning, lost an acknowledged run and
used its id again.

**Cause.** With one-phase commits, redb cannot tell a damaged last commit from an interrupted one, and rolls it back.

**Fix.** With [two-phase commits](failed-fsync-destroys-log.md) the file is refused as corrupted. In a file that an
earlier version wrote last, the two cases remain equal, so the node logs a warning when it rolls back.

**Test.** `store::durability_tests::damage_to_the_last_commit_of_an_open_log_is_reported`.

**Cost.** None beyond the second fsync.
