# A set took the elements of a nested filter

Case `nested-filter-false-verified`, found by an independent, model-run test of published specifications.

**Symptom.** A false quorum invariant was saved as "Verified: 301 states". Other specifications had wrong successors or internal
errors.

**Cause.** A branch whose rest is already in its tree ends with `Fault::Known`. `run_branch` turned that into a success, and left
the items of unfinished constructors on the value stack. The enclosing set, function or record took them for its own.

**Fix.** Every branch runs through `attempt_evaluation`, which truncates the stack after a fault and asserts that a success leaves
it unchanged. Debug builds assert that after every node.

**Test.** `regressions::a_filter_takes_no_elements_of_a_nested_filter`, and the random specifications of `nesting.rs`, which catch
the planted fault `LeakedItems`.

**Cost.** One comparison per branch of an evaluation.
