# Subexpression of mixed list: false "verified"

- **Found by:** an independent, model-run test of the core.
- **Symptom:** "Verified": `Op!1` selected the first item of a list whose first bullet is misaligned. TLC reads that as an infix chain, and selects all items but the last.
- **Cause:** The parser flattens a chain, and any junction whose text starts with a bullet counted as a list.
- **Fix:** A junction is a chain if its first operand starts at that bullet. The two operands of a chain can now be selected; they were refused.
- **Test:** `tla_conformance`, the last group of `values.txt`.
- **Cost:** None.
