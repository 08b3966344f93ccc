# Replay undecided after reordering

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** A TLA+ schedule was undecided after two definitions were swapped.
- **Cause:** Values were compared as text, whose order depends on where strings first occur in the source.
- **Fix:** The comparison ignores the order within sets, records and functions.
- **Test:** `edited_models::arguments_and_choices_survive_another_order_of_record_fields`.
- **Cost:** None.
