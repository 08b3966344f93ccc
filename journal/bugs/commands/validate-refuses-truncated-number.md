# Validate refuses truncated number

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `validate` refused a log that was cut within a number or a UTF-16 code unit.
- **Cause:** The parser reports both as syntax errors, not as the end of the input.
- **Fix:** A last line is cut off if one more digit would continue it. A partial code unit is dropped.
- **Test:** `validated_values::last_line_may_be_cut_at_any_byte`.
- **Cost:** None.
