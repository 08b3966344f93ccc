# A pause turns an undecided replay into exit code 0

Case `replay-harmless-after-pause`, found by an independent, model-run test of the clients' fixes.

**Symptom.** After steps had moved into other rules, a pause of 1.2 s changed the exit code from 3 to 0, which e242e8c also gave.
Two rules that exchanged their bodies gave `gone`.

**Cause.** The search for moved steps ended after 200,000 steps or about 1 s, and then counted as having found none. A schedule
identified a step only by its rule, so that search had to try every firing. It ran only for a blocked step.

**Fix.** Each step holds checksums of its state and of the paths of its changed fields. `replay` follows the recorded states with any
rule. If a step before the blocked one already leads to another state, it tries the firings that change the same fields. Without
comparable checksums it tries all. These searches count evaluations, not time, and an incomplete one is undecided.

**Failed attempt.** Treating the limit as undecided without checksums made [ordinary fixes
undecided](replay-undecided-and-slow-after-fix.md).

**Test.** In `edited_models`: `moved_steps_with_too_many_variants_*`, `rules_that_exchange_*`, `unrelated_rule_*` and `split_is_not_harmless_*`.

**Cost.** Two more lines per step of a schedule. A schedule of an earlier version, or one whose variables were renamed, is undecided
after a fix if many firings can replace many blocked steps. Of 36 defects of the model library with their fixes, 35 give 0, with or without
checksums. The other one names a parameter value that no longer occurs.
