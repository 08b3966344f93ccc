# Trailing module shadows file: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified": a stale module after `====` hid the file of its name.
- **Cause:** Every module of a file was registered at once, and a registered import was never searched.
- **Fix:** A trailing module is imported only if no file and no standard module has its name.
- **Test:** `tla_conformance`, with the recorded answers in `modules.txt`.
- **Cost:** None.
