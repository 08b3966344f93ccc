# liveness-check-keeps-all-workers

- **Found by:** An independent, model-run test of the scheduler.
- **Symptom:** A run in its liveness check kept all 4 workers for the 32 s observed.
- **Cause:** Not confirmed.
- **Fix:** None was tried.
- **Test:** `known_issue_a_liveness_check_hands_half_of_its_workers_over`.
