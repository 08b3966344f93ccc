# Simulation misses large stranded region

- **Found by:** An independent, model-run comparison of `simulate` with `check` on random models. It is no bug.
- **Symptom:** In three models of 324 to 648 states, 300,000 walks missed a "stays possible" violation, and the result was incomplete.
- **Cause:** A walk is tested only if at most 256 states follow its end, as `docs/simulation.md` says. With two processes instead of three, 3,000 walks found each violation.
