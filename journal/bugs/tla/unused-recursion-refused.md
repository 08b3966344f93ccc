# Unused recursion refused

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** A valid specification was refused, because an endless recursion occurs in an item or argument that is never used.
- **Cause:** Functions and arguments are first evaluated as a whole. They were evaluated on demand after an error, but not after the recursion limit.
- **Fix:** They are after that limit too, outside recursive calls.
- **Rejected:** Retrying at every level, which takes exponential time for a recursion that really is endless.
- **Test:** `tla_conformance`, with the recorded answers in `values.txt`.
- **Cost:** The unused recursion still runs up to the limit each time.
