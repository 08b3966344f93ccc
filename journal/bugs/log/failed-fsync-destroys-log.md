# One failed fsync destroyed the log

Case `failed-fsync-destroys-log`, found by an independent, model-run test of durability.

**Symptom.** After a failed fsync, the log accepted more results. After the next remount it was corrupted as a whole.

**Cause.** Linux keeps the pages of a failed writeback in the cache, as clean pages. A one-phase commit had already changed the
header, so the next open verified that commit from the cache, and later commits referred to pages that never reached the disk.

**Fix.** Every durable commit has two phases, so the header names a commit only after an fsync of its pages has succeeded. The
directories above a new log are now synced too.

**Rejected.** Rewriting the whole file at every open takes time in proportion to the log. Dropping the cached pages alone leaves
read errors until the remount.

**Test.** `store::durability_tests::a_failed_fsync_keeps_the_commits_before_and_after_it` models the page cache, and fails each of
the two fsyncs.

**Cost.** Two fsyncs per commit instead of one.
