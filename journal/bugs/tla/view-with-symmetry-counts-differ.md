# Counts under both VIEW and SYMMETRY differ from TLC

- **Question:** 28 of 47 random specifications had another count than TLC's. Which is right?
- **Method:** 30 random protocols of 2 or 3 processes, whose view hides the process that moved last, so that both reductions are sound. Each ran with that variable declared first and last. A script enumerated the views, and their orbits by all permutations.
- **Result:** fleetcheck's count was the number of orbits in all 60 runs. TLC's was larger in 12, by up to 80% (18 for 10), and never smaller. In the smallest, two Boolean processes have 4 views and 3 orbits, and TLC counts 4.
- **Cause:** TLC permutes the whole state and then takes the view, so a hidden variable can select the permutation. That is its open issue 206, and its pull request 1369 takes the view first, as fleetcheck does.
- **Decision:** No change. `docs/tla.md` lists it as a bug of TLC.
