# Undocumented refusals

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** Four valid forms were refused with a wrong reason.
- **Cause:** The level analysis knew `ENABLED` of a parameter only in the body of a top-level operator. `DOMAIN` evaluated all items of a recursive
  function. The parser had no case for `<(n, 2)`.
- **Fix:** The analysis follows calls and `LET` definitions, `DOMAIN` of a recursive function definition evaluates only its bounds, and an operator
  symbol may precede its arguments. `Instance!Op` of an instance with parameters is now an operator argument too. `\land(a, b)` is still refused.
- **Test:** `tla_conformance`, with the recorded answers in `syntax.txt` and `values.txt`.
- **Cost:** None.
