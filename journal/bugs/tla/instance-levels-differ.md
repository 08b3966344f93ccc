# Instance levels differ

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** The new level check refused `Limit <- x * 2`, and a variable that reaches the constant through two nested `LAMBDA`s. TLC accepts both.
  It accepted `Limit <- x` for a module whose only action is `LOCAL`, is an operand such as in `s' > s`, or is a theorem.
- **Cause:** TLC gives `a * b` no level, and follows an operator parameter only where it is passed by name. The test for an action skipped all arguments.
- **Fix:** The check follows TLC in those cases.
- **Not fixed:** A theorem does not count, because theorems without a name are not resolved. The substitution is well defined there, and the manual lists it.
- **Test:** `tla_conformance`, the last cases of `instance_levels.txt`.
- **Cost:** None.
