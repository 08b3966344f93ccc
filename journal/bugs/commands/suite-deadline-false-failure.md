# Suite deadline false failure

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** A suite whose deadline stopped a search failed with "expected length 31, found 60".
- **Cause:** The violation of a random walk was compared with expectations about the finished search.
- **Fix:** Such a difference makes the run incomplete, unless the walk is shorter than the expected length.
- **Test:** `stopped_walks::the_walk_of_a_stopped_search_does_not_fail_an_expected_length`.
- **Cost:** None.
