# An undone addition blocked all later ones

Case `undone-add-blocks-later-adds`, found by an independent, model-run test of the operator's tools.

**Symptom.** After an interrupted `cluster add` and the removal of its node, every addition was refused.

**Cause.** The command took the next index from the length of its file, which never listed that node.

**Fix.** A cluster file gets a placeholder for each removed node that it never listed.

**Test.** `log_recovery::an_interrupted_addition_can_be_undone_and_a_completed_one_repeated`.

**Cost.** None.
