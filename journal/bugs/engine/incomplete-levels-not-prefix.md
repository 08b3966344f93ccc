# Incomplete levels not prefix

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** A run that stopped in its second search, without symmetry, reported the levels of that search. One that
  stopped soon after a move to sets reported 0 states.
- **Cause:** An incomplete result counted only the last strategy of the last search.
- **Fix:** It has the counts of the finished search with symmetry, or else of the strategy that came furthest. So has `runs`.
- **Test:** `symmetry::a_run_that_stops_in_its_search_without_symmetry_reports_orbits` and
  `a_run_that_stops_after_a_change_of_strategy_keeps_the_earlier_states`.
- **Cost:** None.
