# The preparation of sets ended runs that fit their memory

Case `speculation-exhausts-memory`, found by an independent, model-run test of recovery.

**Symptom.** `--space auto` ran out of 1 GiB, or stalled, where `flat` needs 70 MB. Another specification failed at 64 and 72 MiB.

**Cause.** The learner's limit on an unreachable state counted nodes, so it did not bound one `Permutations` or `SUBSET`. The
memory pool also could not cancel the preparation.

**Fix.** An enumeration is charged to the budget before it begins. The pool cancels a trial preparation, and a member starts it
again if the others agree on a plan. If the samples lack values, no trial
begins with less than 32 MiB free.

**Failed attempt.** With the cancellation alone, limits of 40 to 56 MiB were exceeded before it took effect.

**Test.** `regressions::a_learner_enumerates_no_large_set_in_an_unreachable_state`, and the test in `space/preparation.rs`.

**Cost.** A run whose preparation is cancelled stays flat, unless another member proposes a plan. The prediction of
values cannot be interrupted. Requiring 32 MiB for every trial then kept a run flat that sets finish within 48 MiB.
`crates/job/tests/set_trials.rs` tests which trials need that memory. That run now uses sets from 52 MiB on. At 44 and 48 MiB, where
its preparation used to finish within the margin of the limit, it still stays flat.
