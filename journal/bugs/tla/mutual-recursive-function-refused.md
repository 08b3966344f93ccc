# Mutual recursive function refused

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** A function that applies itself through an operator, another function or an override exceeded the nesting limit. So did
  `F[i \in S] == Sum(F, i)` with a recursive `Sum`.
- **Cause:** Only a function whose own body names it counted as recursive, so the others were evaluated as a whole, which needs their own
  value. Compiled code also evaluated the argument `F` as a whole.
- **Fix:** Every global or local function on a cycle of references is recursive. Within one of its own items, it is passed by name.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
