# Symmetry violation hang

- **Found by:** An independent, model-run test of the Murphi checks.
- **Symptom:** With symmetry, a violation in a level of 2^50 states never got its schedule.
- **Cause:** The least representative was found by enumerating the violating states, and the predecessors of each state of
  the schedule, also for liveness.
- **Fix:** Of the violating states, only those whose scalarset rows are sorted are enumerated, which include one of each
  orbit. Above 2^24 states, summed over all cores and members, the orbit of the least state is taken. The sum and that state
  depend on no plan.
- **Not chosen:** The bound alone: with 10 processes, 3,003 orbits exceeded it, and the spaces disagreed. An additive rank
  that is equal within an orbit: its ties can be as many, and it would change the schedules of all symmetric models.
- **Test:** `symmetry::a_counterexample_needs_no_enumeration_of_a_level` and
  `both_spaces_select_the_same_orbit_among_many_states`.
- **Cost:** Above that bound, the flat space and sets may give different shortest schedules.
