# Replay gone without checksum

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** `replay` exited with 0 after two unnamed rules or liveness properties were swapped.
- **Cause:** Whether a name is generated was guessed from its text and position, so some references had no checksum.
- **Fix:** The front end states it. A reference with a generated name and no checksum is ambiguous. Among equal texts, the
  parameters select the declaration.
- **Test:** `edited_models::unnamed_declarations_are_found_after_a_swap`.
- **Cost:** Such a schedule of an earlier version is undecided after a fix.
