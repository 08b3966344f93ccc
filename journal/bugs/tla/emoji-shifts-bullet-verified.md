# Emoji shifts bullet: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified": an emoji before a bullet ended its list early.
- **Cause:** The lexer counted code points, and TLC counts UTF-16 code units. U+FEFF within a line also reset the column.
- **Fix:** Columns count UTF-16 code units.
- **Test:** `tla_conformance`, with the recorded answers in `syntax.txt`.
- **Cost:** None.
