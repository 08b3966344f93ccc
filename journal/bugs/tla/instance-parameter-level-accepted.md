# Instance parameter level accepted

- **Found by:** an independent, model-run test of the core.
- **Symptom:** `G(x)!Op` with a variable `x` and `G(n) == INSTANCE Gate WITH Limit <- n` was checked by substitution, and so was `WITH Limit <- x`.
  TLC reports a level error, because `Limit` is a constant of a module with variables.
- **Cause:** No rule gave a constant or a parameter a maximum level.
- **Fix:** Before the overrides, each operator gets a summary: the parameters that decide its level, those that must be constant, and the arguments
  of its operator parameters. The existing levels count every argument, so they would refuse `G(Ignore(x))`, which TLC accepts.
- **Comparison:** 108 cases ran in TLC, and none that it accepts is refused. Six that it refuses are accepted, because the variable is unused or only
  its value arrives; the manual lists that. Of 414 public modules with an `INSTANCE`, only TLC's own example of this error is refused.
- **Failed attempt:** Constraints from an unused `LET` definition refused a member of an instance that TLC accepts.
- **Test:** `tla_conformance`, with TLC's answers in `instance_levels.txt`.
- **Cost:** A specification that relied on the substitution is refused.
