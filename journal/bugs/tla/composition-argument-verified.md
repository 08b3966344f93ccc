# Composition argument: false "verified"

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** A saved "verified" with two unreachable states: `A \cdot B` as an argument of a recursive operator lost its assignments.
- **Cause:** An action is passed by name if its evaluation as a value fails, but a composition assigned the open variables in a copy and succeeded.
  Likewise, a disjunction short-circuited as an argument, which hid an error that TLC reports in an action.
- **Fix:** As a value, a composition fails unless every variable is assigned. A Boolean argument of an action is passed by name if any of its
  disjuncts fails.
- **Test:** `tla_conformance`, with the recorded answers in `actions.txt`.
- **Cost:** A Boolean argument of a recursive action or guard is evaluated twice.
