# Violation beside error internal error

- **Found by:** An independent, model-run test of the core.
- **Symptom:** Exit code 4 if one action had a violating successor and then an evaluation error.
- **Cause:** The schedule claimed the violation, but a replay preferred any failure of the action.
- **Fix:** That of [-failing-disjunct-internal-error](../simulation/simulate-failing-disjunct-internal-error.md).
- **Test:** `confirmation::violating_successor_may_precede_a_failure_of_its_action`.
- **Cost:** None.
