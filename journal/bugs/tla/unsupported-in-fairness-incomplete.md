# Unsupported in fairness incomplete

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** An unsupported operator in an action of a temporal formula gave exit code 3 and line 1.
- **Cause:** The liveness check reported each limit in a step predicate as exhaustion.
- **Fix:** It constructs a path to the step, as for an evaluation error. The interpreter then locates the operator, and the exit code is 2.
- **Test:** `tla_results::an_unsupported_operator_in_a_temporal_action_is_refused_with_its_line`.
- **Cost:** None.
