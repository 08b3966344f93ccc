# Stale definition in composition

- **Found by:** an independent, model-run review of the evaluator.
- **Symptom:** `\A k \in 1..2 : A(k) \cdot B(k)` lost a step, and gave "verified" or exit code 4, if an operand used a definition without parameters.
- **Cause:** Compiled code keeps such a value while its branch is active. The second element runs within the branch of the first, on
  another intermediate state. A recursive action had the same defect.
- **Fix:** Each operand of a composition discards its kept values when it is entered.
- **Test:** `tla_conformance`, in `differences.txt`.
- **Cost:** None.
