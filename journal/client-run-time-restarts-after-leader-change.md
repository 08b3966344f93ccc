# client-run-time-restarts-after-leader-change

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** The live page showed a run's time as restarted after a leader change.
- **Cause:** A new leader learns the time from the first heartbeat of a member.
- **Limit:** The leader of a run of 8 s was killed twice, with `status` polled every 0.4 s. One answer had 0 s, and all later
  ones the right time. Nothing was changed.
