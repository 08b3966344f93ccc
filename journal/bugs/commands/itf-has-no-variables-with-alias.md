# Itf has no variables with alias

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** An `ALIAS` that failed in one state gave `"vars": []` and changes without field names.
- **Cause:** The states had different fields, so the whole state became one field.
- **Fix:** Every state has the fields of all, with undefined values.
- **Test:** `result_details::trace_keeps_its_field_names_if_the_alias_fails_in_one_state`.
- **Cost:** None.
