# Counting a set made its cells unread

Case `cardinality-of-filter-panics`, found by an independent, model-run test of TLA+ checking.

**Symptom.** "evaluation depends on more than its queries" on sets, for an action that counts a filtered set twice.

**Cause.** `test_occupancy` replaced the stamp of a cell that an outer branch had read by that of the inner branch. The next
branch then queried the cell again, but only if the first had been evaluated.

**Fix.** It returns the known content of a cell that the path has read.

**Test.** `regressions::a_cell_stays_read_after_a_branch_counts_it`.

**Cost.** None: it saves a query.
