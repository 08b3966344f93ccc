# Choose string order: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified" where TLC finds a violation, because `CHOOSE` selected another record.
- **Cause:** Strings were ranked in token order. TLC ranks those of `S` before those of `e` in `{e : x \in S}`.
- **Fix:** The parser lists the strings in that order. No other construct that was compared with TLC differed.
- **Test:** `tla_conformance`, with the recorded answers in `strings.txt`.
- **Cost:** None.
