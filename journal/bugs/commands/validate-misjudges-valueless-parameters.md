# Validate misjudges valueless parameters

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** A wrong line was called invalid if any action passed a primed argument to its rule. A right one was still rejected if
  the prime was behind a `LET`.
- **Cause:** A static analysis decided which parameters lack a value.
- **Fix:** A line is invalid only if an instance explains it except for arguments that are their own source text.
- **Test:** `validated_values::only_an_argument_of_the_logged_step_makes_its_line_invalid`.
- **Cost:** None.
