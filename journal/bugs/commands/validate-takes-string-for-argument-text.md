# Validate takes string for argument text

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** With `\E a \in {"a", "b"} : Put(a)`, a wrong line gave exit code 2 instead of 1.
- **Cause:** The value `"a"` equals the source text of its argument, which [stands for a missing value](validate-misjudges-valueless-parameters.md).
- **Fix:** The text of a plain name counts only if the name may be primed.
- **Test:** `validated_values::a_string_that_equals_the_name_of_its_argument_is_a_value`.
- **Cost:** None.
