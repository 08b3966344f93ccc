# Diff misses indirect type

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `diff` listed nothing after an edit of a type that another type names.
- **Cause:** Type names were expanded only once.
- **Fix:** They are expanded transitively.
- **Test:** `diff::type_counts_through_the_types_that_name_it`.
- **Cost:** None.
