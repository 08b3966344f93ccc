# Label of selected subexpression: false "verified"

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** "Verified": `Q!bound` selected the label of `P`, because `Q` contains `P!bound`.
- **Cause:** The expansion of `P!bound` keeps its span, by which labels are recognized.
- **Fix:** The search enters only operands that lie within the text of their parent.
- **Test:** `tla_conformance`, with the recorded answers in `values.txt`.
- **Cost:** None.
