# Cluster violation has no states

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** With `--cluster`, a violation of the walks after an unfinished search had 0 states and only the time of the walks.
- **Cause:** The client ran those walks after the search, as a run of their own. So `submit` had none, the run of the search stayed
  cancelled, a full queue could refuse them, and they could end 30 s after a deadline or signal.
- **Fix:** They run beside the search again. A violation that the `VIEW` or `SYMMETRY` may hide is provisional: it is logged but not
  announced, and is the verdict only of a search that does not finish. A verified search names it in a warning.
- **Test:** In `view_walks`: `the_run_of_a_cancelled_search_*`, `the_deadline_of_a_search_*`, `a_finished_search_*` and `a_logged_provisional_*`.
- **Cost:** The walks take up to 5% of such a search.
- **Later:** [A fixed sequence of bounded walks](hidden-violation-ends-verified.md) replaced this fix.
