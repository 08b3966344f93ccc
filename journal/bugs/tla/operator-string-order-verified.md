# Operator string order: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified" where TLC finds a violation: `CHOOSE o \in {"skip", "+"} : TRUE` selected `"skip"`.
- **Cause:** Only identifiers were ranked before the string literals. TLC first ranks its operator symbols, and then every token of each module,
  numbers included.
- **Fix:** The same order, with lists that were derived from the sets of strings that TLC prints.
- **Test:** `tla_conformance`, with the recorded answers in `strings.txt`.
- **Cost:** None.
