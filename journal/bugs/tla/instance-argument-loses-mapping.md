# Instance argument loses mapping

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** "Verified" for `G!Can(G!Increment)` with `Can(A) == ENABLED A` and `WITH count <- 0`. The argument is `0' = 0 + 1`, which is never enabled.
- **Cause:** `ENABLED` ranges over the variables with the number of its instance, and those of the argument had the same number.
- **Fix:** If a call from outside an instance may pass such a variable to such an `ENABLED`, `WF` or `SF`, the callee is copied with new instance
  numbers. An operator argument or `LET` definition that occurs in its own argument is expanded first. The evaluators are unchanged.
- **Rejected:** A node around the argument that resets the instance during evaluation. It is wrong for `G!Apply(LAMBDA A : A)`, whose `A` comes from within `G`.
- **Also fixed:** `Apply(Can)` with `Apply(F(_)) == F(Increment)` was refused as an action, and `ENABLED` as an operator argument had no instance.
- **Not reproduced:** That a `CONSTANT` in a module without parameters changes the instance of its `ENABLED`. The cases `G!WithoutConstant` and
  `G!WithConstant` agreed with TLC before this fix. So did `At!Increment`, a member of an instance with parameters, as an operator argument.
- **Test:** `tla_conformance`, with the recorded answers in `instances.txt`.
- **Cost:** The copies count towards the limit of 200,000 definitions.
