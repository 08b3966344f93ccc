# Own standard module ignored

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified" despite a false `ASSUME` in the user's `Bags.tla`, which was never read.
- **Cause:** The standard modules were searched before the files.
- **Fix:** A file comes first. As in TLC, its definitions with the name and arity of a native operator are replaced by that.
- **Test:** `tla_conformance`, with the recorded answers in `modules.txt`.
- **Cost:** Such a file must now parse, and is among the sources of the result.
