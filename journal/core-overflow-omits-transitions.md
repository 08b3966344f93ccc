# A violation's transitions depend on the space

Case `core-overflow-omits-transitions`, found by an independent, model-run test of the core. Open.

**Symptom.** A TLA+ violation has 20,502 `transitions` in the flat space and 20,401 on sets, and `rule_coverage` differs likewise.
The verdict, the states and the digest agree.

**Cause.** The level with the violation is expanded too. A rule that writes a value outside the layout fails with an overflow,
and its firings in that state are not counted. The violation has priority, so the search is not repeated with a wider layout.

**Rejected designs.** None was implemented. The first two were ruled out by running variants of the case.
- Counting an overflow as one firing. With `stock' \in {-5, -6, -7}` in the 101 violating states, 303 firings are missing, not 101.
- Giving the overflow priority. If the violating states lead to a function with 90,000 keys, the flat space omits these steps too.
  A restart for such a value risks the size limit, the limit of 64 layouts or the deadline, and so the loss of the violation.
- Recounting the overflowing states without a layout. A level on sets can have too many of them to enumerate.

**Remaining options.** Count no firing of a violation's last level, which changes the counts of most violations. Or give
decision trees a leaf that is both a firing and an overflow, which the tables and the sets must then support.

**Test.** The expected failure `restarts::known_issue_a_violation_counts_the_steps_that_overflow_the_layout`.
