# A TLA+ variable with many values exhausted the memory

Found by a model-run check of the engine's leads.

**Symptom.** A variable with 400,009 values ended as out of memory at 48 to 96 MiB on one thread. With a smaller sample alone, it still did at 192 MiB on 16.

**Cause.** Sampling counted only the bytes of values, so it kept very many small states, and gave each value a code in every thread.
The threads also fill and discard their caches continually, which takes more than the 12 MiB that each was given.

**Fix.** A sample ends at 32,768 states, besides the initial ones and the successors of one state beyond 4,096. Caches are measured every 32,768 evaluated nodes instead of 262,144. In an open layout, a thread counts 8 MiB more when the number of
threads is chosen. Three such specifications then fitted 64 to 192 MiB with `--threads 20`, in all of 60 runs.

**Failed attempts.** Without that exception, a state with 40,000 successors ended the sample, and
`fairness::a_finite_violation_is_found_behind_a_large_level` ran out of memory. A minimum of 4,096 expansions instead let 20 successors a state
exhaust 64 MiB, as an independent, model-run test found (case `many-values-with-branching-exceed-memory`).

**Open.** The initial states, and the successors of one state, are held as a whole. 400,000 initial states need 160 MiB, and as many
successors more than 192 MiB. A batch of states with 200 new values each still exhausts 64 MiB; with 60 it fits.

**Test.** `resource_limits::a_variable_with_many_values_fits_little_memory`, and `known_issue_many_initial_states_fit_little_memory`.

**Cost.** Such a run has at most one thread per 24 MiB, or 48 MiB with liveness.
