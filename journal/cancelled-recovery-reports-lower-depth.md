# cancelled-recovery-reports-lower-depth

- **Found by:** An independent, model-run test of deep runs.
- **Symptom:** After a worker and the leader were killed, a cancelled run reported depth 2,867,199 instead of 2,999,418.
- **Cause:** Not confirmed.
- **Fix:** None was tried.
- **Test:** `known_issue_a_run_cancelled_during_recovery_keeps_its_depth`.
