# relog-suspended-leader-still-undoes-restore

- **Found by:** An independent, model-run test of the log.
- **Symptom:** One suspended leader makes the restored nodes rename their logs, if the backup was imported or it resumes during a failover.
- **Cause:** Not confirmed. The fix of `history-suspended-leader-undoes-restore` needs a recorded restore or a current leader.
- **Fix:** None was tried.
- **Test:** None.
