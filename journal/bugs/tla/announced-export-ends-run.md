# A cancelled preparation for sets ended its run as out of memory

- **Symptom:** Three hash-like counters with 2,011,946 states ended as out of memory under a limit of 64 MiB, in three of three runs, and were verified under 48, 52 and 56 MiB.
- **Cause:** The export of the first version announced its table of 28 MB. The pool cancelled the preparation, which then allocates nothing, but it also counted the announced bytes against the run.
  Under a lower limit the preparation was cancelled before its export.
- **Fix:** The table is filled in steps of 256 KiB, with a poll after each.
- **Test:** `learning::a_first_version_with_large_trees_polls_the_memory_and_announces_none`.
