# Spaces select different schedules

- **Found by:** A model-run comparison of the documents.
- **Symptom:** With `--symmetry off` and a declared `SYMMETRY` of five or six values, `--space sets` and `--space flat` gave different schedules.
- **Cause:** The rank of a state came from its digest, which hashes most values of a large group under one name. The layout broke the ties.
- **Fix:** Such a specification has a second hash for its ranks, in which every value keeps its name. So `auto` no longer repeats the search on the flat space,
  where it might not have fit.
- **Test:** `spaces::both_spaces_select_one_schedule_if_a_large_symmetry_is_off`.
- **Cost:** The compiler hashes the dictionaries of such a specification twice.
