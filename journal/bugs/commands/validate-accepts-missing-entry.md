# Validate accepts a missing entry

- **Symptom:** A service logged its table as `{}` where the model had two rows, and the log was accepted.
- **Cause:** An object was a partial description of any function. In TLA+, a record and a map with string keys are one kind of value.
- **Fix:** An object has exactly the keys of the value unless it is marked. Three earlier fixes inferred from the model which keys may be absent; see [partial objects](../../design/log-validation.md#partial-objects).
- **Test:** `validated_values::an_object_has_all_keys_unless_it_is_marked_partial`, `a_lost_row_is_noticed_within_a_set` and `a_table_with_a_fixed_domain_cannot_lose_a_row`.
