# Replay harmless after start state split

- **Found by:** an independent, model-run test of earlier fixes.
- **Symptom:** `replay` exited with 0 after an instance of a start state had become a start state of its own.
- **Cause:** The search for moved steps required a first state.
- **Fix:** Other start states substitute for a blocked one.
- **Test:** `edited_models::start_state_that_is_split_is_not_harmless`
- **Cost:** A blocked start state now starts the search for moved steps.
