# Suite deadline false pass

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** A wrong expected length passed if the deadline stopped the search and a walk had that length.
- **Cause:** Only a difference from a walk made the run incomplete.
- **Fix:** Any expected property, length or count does, unless the walk is shorter than expected.
- **Test:** `stopped_walks::the_walk_of_a_stopped_search_does_not_fail_an_expected_length`.
- **Cost:** An entry with `property` no longer passes by the walks of a stopped search. Give it `walks`.
