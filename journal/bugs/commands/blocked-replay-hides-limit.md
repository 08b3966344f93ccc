# Blocked replay hides limit

- **Found by:** A known issue. An independent, model-run test of the commands added the cases with few states.
- **Symptom:** `replay` gave 0 if a fix blocked a step and stranded the last state under another "stays possible" property, and that state led to
  over 10,000 states, to 2 million rule evaluations, or to a run-time failure.
- **Cause:** To [avoid a hang](replay-of-fixed-symmetric-model-hangs.md), only the interpreter searched, and every undecided outcome was dropped.
- **Fix:** A goal that is not found is a violation or undecided. So that correct fixes keep their 0, a goal is sought by the interpreter's sample,
  which now passes failing steps if the path is blocked, then by its random walk, then by a flat search of orbits, and last by the search without symmetry.
  The walk and the orbits also end the hang of a path that is not blocked, as on the outbox model with 8 updates and 6 processes.
- **Failed attempts:** A default limit on states makes fixes undecided that sets decide in a second. A limit on expanded entries did not end
  a search on sets within 100 s. So a blocked path has a timeout of 30 s per search, which can only make the outcome undecided.
- **Test:** In `replay`: `a_blocked_schedule_*`, `a_failure_beyond_a_blocked_schedule_matters_only_if_a_goal_is_not_found` and `the_search_for_a_goal_uses_symmetry`.
  `a_distant_goal_does_not_make_a_blocked_schedule_undecided` expected 0 for a goal that was never found. It now has a goal that the search reaches,
  and its old input must be undecided.
- **Cost:** Exit code 3 for a correct fix whose goal is out of reach within the timeout. A blocked replay with 20 symmetric processes and a distant goal took 35 s instead of 0.03 s.
  The stranded update of the outbox model replays in 0.8 s instead of 0.5 s.
