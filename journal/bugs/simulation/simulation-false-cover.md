# Simulation false cover

- **Found by:** An independent, model-run test of the pages.
- **Symptom:** A simulation listed a cover that no walk had hit.
- **Cause:** The liveness look-ahead, and the check of successors that a walk does not take, wrote into the walk's covers.
- **Fix:** Both write into a separate buffer.
- **Test:** `stopped_walks::liveness_lookahead_hits_no_cover`.
- **Cost:** None.
