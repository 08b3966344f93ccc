# A pause turns an undecided replay into exit code 0

Case `fixlast-replay-harmless-after-pause`, found by an independent, model-run test of the clients' fixes.

**Symptom.** After steps had moved into other rules, a pause of 1.2 s changed the exit code from 3 to 0, which e242e8c also gave.

**Cause.** The search for moved steps ends after 200,000 steps or about 1 s, and then counts as having found none.

**Fix.** None yet. A limit on work instead of time would make the answer repeatable.

**Failed attempt.** Treating that limit as undecided made [ordinary fixes
undecided](fixclient2-replay-undecided-and-slow-after-fix.md).

**Test.** `edited_models::known_issue_moved_steps_with_too_many_variants_are_not_harmless`.

**Cost.** None.
