# Export refuses a value of an unnamed type

- **Found by:** the list of known issues.
- **Symptom:** `export` refused a `terminal` that needs a temporary variable of a type with an unnamed or hidden `enum` or `scalarset`.
- **Cause:** Such a type cannot be written twice, so the variable could not be declared.
- **Fix:** After that failure, the export gives a generated name to each such type in a `type` or `var` section, and starts again on the result.
- **Still open:** A type that is written out in a header has no section in which to name it. Moving it outward could make its members clash with other names.
- **Test:** `result_details::exported_terminal_may_*_of_an_unnamed_type`.
- **Cost:** Such a model is parsed twice.
