# Conditional alias differs from Rumur

- **Found by:** An independent, model-run review of the Murphi front end.
- **Symptom:** An alias of `c ? first : second` kept its value after a write to `first`. In Rumur it changes, which gave another verdict.
- **Cause:** An alias of anything but a designator is a value, as `docs/language.md` says.
- **Fix:** None in the code. The table of differences from Rumur lacked the row.
