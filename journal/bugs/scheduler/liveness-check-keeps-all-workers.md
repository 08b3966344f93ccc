# Liveness check keeps all workers

- **Found by:** An independent, model-run test of the scheduler.
- **Symptom:** A run in its liveness check kept all 4 workers for the 32 s observed.
- **Cause:** A member has handed over once it owns no shard, and shards move only between two levels. The check follows the last level.
- **Fix:** None was tried. The graph is placed by shard, so a hand-over would rebuild it and repeat the running property.
- **Test:** `known_issue_a_liveness_check_hands_half_of_its_workers_over`.
