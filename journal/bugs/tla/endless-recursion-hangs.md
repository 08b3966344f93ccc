# Endless recursion hangs

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** After the fix of unused recursions, an endless one was never reported.
- **Cause:** Every argument and application of the first 6 call levels was retried after the recursion limit, which multiplied the descents to it.
- **Fix:** Only those outside recursive calls are retried.
- **Test:** `tla_conformance`, with the recorded answers in `values.txt`.
- **Cost:** An unused endless recursion within a recursive call is refused.
