# Simulate shrink hang

- **Found by:** An independent, model-run test of the Murphi front end.
- **Symptom:** `simulate` did not end after a violation in the start state.
- **Cause:** `walk_again` searched for a schedule below 0 steps. Each walk repeated a region search, and was charged one
  step.
- **Fix:** It takes no walk then. A walk is charged its expansions if they exceed its steps, and 64 useless findings end the
  walks.
- **Test:** `stopped_walks::violation_in_the_start_state_is_not_shrunk_further`.
- **Cost:** A shrunk schedule may differ from that of earlier versions.
