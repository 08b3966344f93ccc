# Subscript before assignment: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** `<<A>>_vars /\ UNCHANGED y` took a stuttering step, which hid a deadlock. TLC fails on it.
- **Cause:** Both evaluators counted an unassigned variable of the subscript as changed, although a later conjunct could keep it.
- **Fix:** That holds only where `<<A>>_v` is the whole operand of `ENABLED`, as in `WF` and `SF`. Elsewhere the variable is read before
  it is assigned, which is an error as in TLC.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** None.
