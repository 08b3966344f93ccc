# Nested label selected: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified": `Inv!bound` selected a label of that name within another label.
- **Cause:** The search for a label did not stop at other labels. It also saw the labels of the arguments, and `!1` on a `LET` expanded the operator
  in its body, so `Local!1!1` selected the wrong operand.
- **Fix:** Selectors work on the unexpanded body and stop at labels. The `LET` definitions and the arguments are applied to the result.
- **Test:** `tla_conformance`, with the recorded answers in `values.txt`.
- **Cost:** None.
