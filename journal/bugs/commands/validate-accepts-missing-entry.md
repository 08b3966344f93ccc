# Validate accepts a missing entry

- **Symptom:** A service logged its table as `{}` where the model had two rows, and the log was accepted.
- **Cause:** An object was a partial description of any function. In TLA+, a record and a map with string keys are one kind of value.
- **Fix:** The third fix reviewed the design; see [partial objects](../../design/log-validation.md#partial-objects).
- **Test:** `validated_values::an_object_has_all_keys_unless_they_are_fields_or_a_fixed_domain` and `a_table_with_a_fixed_domain_cannot_lose_a_row`.
