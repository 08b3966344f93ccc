# Prefix junction refused

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** `\land(a, b)` and `\lor(a, b)` were syntax errors.
- **Cause:** Each junction at the start of an expression began a bulleted list.
- **Fix:** `\land` or `\lor` before parentheses with a comma of their own is an application. As in TLC, `/\(a, b)` is not.
- **Test:** `tla_conformance`, with the recorded answers in `syntax.txt`.
- **Cost:** None.
