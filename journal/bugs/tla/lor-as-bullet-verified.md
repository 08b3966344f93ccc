# Lor as bullet: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified": `\lor` below a `\/` bullet continued the list, whereas TLC reads an infix operator.
- **Cause:** Both spellings had one token kind.
- **Fix:** A token records the spelling, and a word continues no list of symbols. A list that starts with a word, which TLC refuses, is read as
  before.
- **Test:** `tla_conformance`, with the recorded answers in `syntax.txt`.
- **Cost:** None.
