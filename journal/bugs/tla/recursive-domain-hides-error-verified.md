# Recursive domain hides error: false "verified"

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** After the fix of `DOMAIN`, it hid an error in an item of `h == [a \in S |-> ...]` that is declared `RECURSIVE`.
- **Cause:** Any recursive definition with a function as its body counted as a function definition.
- **Fix:** Only the form `h[a \in S] == ...` does, as in TLC.
- **Test:** `tla_conformance`, with the recorded answers in `values.txt`.
- **Cost:** None.
