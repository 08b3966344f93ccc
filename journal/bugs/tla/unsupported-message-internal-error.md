# A recorded evaluation could not recover from a limit

Case `unsupported-message-internal-error`, found by an independent, model-run test of TLA+ checking.

**Symptom.** "the counterexample's path is not connected" for an unsupported operator under a quantifier in the message of an
`Assert`. An unused item of a function with an infinite set failed likewise.

**Cause.** A condition's tree has no continuation for a limit, so a recorded evaluation failed where an unrecorded one recovers.

**Fix.** The task starts a new tree in which conditions continue the current path.

**Test.** `regressions::evaluation_recovers_from_a_limit_under_a_quantifier`.

**Cost.** The tree of such a task has more paths.
