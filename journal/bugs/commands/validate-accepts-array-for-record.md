# Validate accepts array for record

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** `validate` accepted a JSON array for a Murphi record.
- **Cause:** The fix for TLA+ functions that are records applied to both languages.
- **Fix:** It applies only to TLA+.
- **Test:** `validated_values::array_does_not_match_a_murphi_record`.
- **Cost:** None.
