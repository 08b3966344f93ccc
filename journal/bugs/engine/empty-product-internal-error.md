# Empty product internal error

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** `{} \X v` and `[{} -> v]` gave exit code 4 if `v` is no set. So did `[a : {}, b : v]`. TLC verifies them.
- **Cause:** Compiled code stops at the first empty factor, as TLC does. The interpreter required every factor to be a set.
- **Fix:** The interpreter stops there too.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
