# Cancelled recovery reports lower depth

- **Found by:** An independent, model-run test of deep runs.
- **Symptom:** After a worker and the leader were killed, a cancelled run reported depth 2,867,199 instead of 2,999,418.
- **Cause:** The log holds only whole pages of deep levels, up to 2 s late. The result takes the others from the live status, which a recovery replaced.
- **Fix:** The leader keeps those levels until the recovery has passed them.
- **Test:** `stopped_runs::a_run_cancelled_during_recovery_keeps_its_depth`.
- **Cost:** None.
- **Still open:** A new leader lacks them until a worker that has them reports. Only logging every shown level would prevent that.
  Test: `known_issue_a_run_cancelled_after_the_loss_of_its_leader_keeps_its_depth`.
