# Wiped segment directory

- **Found by:** An independent, model-run test of recovery.
- **Symptom:** Removing the segment directory of a running worker ended the run as "out of disk space".
- **Cause:** The directory was created only once.
- **Fix:** A write that does not find it creates it again. The lost files are rebuilt like any others.
- **Test:** `disk_tests::a_directory_that_is_removed_during_the_search_is_created_again`.
- **Cost:** None.
