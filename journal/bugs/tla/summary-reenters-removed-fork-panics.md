# An evaluation entered a removed fork behind a new summary

Case `summary-reenters-removed-fork-panics`, found by an independent, model-run test of TLA+ semantics.

**Symptom.** "evaluation depends on more than its queries" for a count over a log in a guard, followed by `\E`.

**Cause.** A traversal stops at a summary that is not computed yet, although the subtree of its value may be complete. The
evaluation went on into that subtree, in which a fork of empty branches had been removed.

**Fix.** After a summary, as after a condition, the evaluation ends its branch if the tree covers the rest (`skip_known_path`).

**Test.** `regressions::a_new_summary_does_not_enter_a_removed_fork`.

**Cost.** One traversal per recorded summary.
