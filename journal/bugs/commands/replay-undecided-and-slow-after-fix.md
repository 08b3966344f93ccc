# Replay undecided and slow after fix

- **Found by:** an independent, model-run test of earlier fixes.
- **Symptom:** After a guard was tightened, `replay` was undecided, or ran for minutes.
- **Cause:** Any rule could replace each blocked step, so the variants spanned the whole model. The limit counted only steps, and reaching it made the outcome undecided.
- **Fix:** An incomplete search no longer changes the outcome, and the search ends after about 1 s. Substitutes that change the same variables as an earlier step of the blocked rule are tried first.
- **Test:** `edited_models::unrelated_rule_with_many_instances_hides_neither_a_fix_nor_a_split`
- **Cost:** A moved step beyond the limits gave exit code 0 again, until [schedules got checksums of their states](replay-harmless-after-pause.md).
