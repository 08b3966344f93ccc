# Export undefined result

- **Found by:** Independent, model-run tests of the fixes.
- **Symptom:** Rumur reported an error for an exported `terminal` that fails on an undefined part of a function's result, or in an expression whose call writes a variable.
- **Cause:** For Rumur, a part of a computed record or array is no variable, so it refuses `isundefined` of it. And the test of an expression evaluates
  its parts again, which would repeat a write. Neither was tested.
- **Fix:** The checking copy evaluates such a part once, into a local variable, with statements for short circuits and quantifiers. The check of a function
  that writes also returns its result.
- **Comparison:** Over 2,800 random models with such calls and aliases had the same verdict as their exports; without the fix, 37 of 200 differed.
  Rumur gave the same verdict for 260 models whose operands do not depend on their order. The exports of the model library are unchanged.
- **Second fix:** An independent, model-run test of the fix found that an operand before a write needed a named type, and that a parameter `result_` collided.
  Storing only booleans and integers then read other operands after the write, as another such test found. An operand is now stored whenever its type can be written.
  One whose type cannot, and an integer of 2^62 or more, which overflows its variable, are a known issue.
- **Limits:** `export` refuses a value that needs such a variable if its type cannot be written; that is a known issue. The language page lists two differences
  that also apply to rules: Rumur reads an undefined part of a result on entry to an alias, and evaluates `x + take()` in the order of the C compiler.
- **Test:** `result_details::*exported_terminal_*` and `rumur::an_exported_terminal_holds_in_rumur_only_if_it_does_not_fail`.
- **Cost:** That refusal.
