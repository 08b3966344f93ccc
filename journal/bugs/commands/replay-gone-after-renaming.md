# Replay gone after renaming

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `replay` said "gone" after a rule got a name of its own, or the claimed unnamed invariant was removed.
- **Cause:** Only unnamed rules and namesakes counted as alternatives, and the claim was never tested.
- **Fix:** Every declaration that the schedule does not identify counts, and so does the loss of a namesake. The claim is
  tested too.
- **Test:** `edited_models::renamed_or_removed_declaration_is_not_replaced_by_its_neighbor`.
- **Cost:** More edits of declarations without a name of their own are undecided.
