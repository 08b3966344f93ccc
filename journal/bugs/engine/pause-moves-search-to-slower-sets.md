# Pause moves search to slower sets

- **Found by:** An independent, model-run test of a cluster under faults, in which a run of 6 s was unfinished after 240 s. This is open, and costs only time.
- **Reproduction:** `check benches/models/replicated_log.m --max-depth 20 --threads 2` takes 3 s. Ten runs were stopped for 20 s, after 0.12 to 2 s. Nine stayed
  flat and took 23 to 25 s. One moved to sets and took 41 s, with the same count.
- **Cause:** A level's time is wall time. The policy saw a flat search with 158,244 states in 20.4 s, so a slow plan beat it and never lagged behind it.
- **Not attempted:** A cap by CPU time would also shorten the levels that wait for a disk or a peer, and that time decides the width, the balancing and the
  checkpoints. `StallFreeClock` needs a thread that reads it during the level. No verdict depends on the space.
- **Test:** None. The move depends on the timing of the screening.
