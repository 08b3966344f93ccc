# Validate rejects function paths

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `validate` rejected correct lines that index a function by a string or a record.
- **Cause:** A function on identifiers is exported as a record, which matched neither quoted keys nor arrays. An index ended
  at its first `]`.
- **Fix:** Records match like functions, and an index ends at its closing bracket.
- **Test:** `validated_values::functions_are_indexed_by_strings_and_records`.
- **Cost:** None.
