# A violation's transitions depend on the space

Case `overflow-omits-transitions`, found by an independent, model-run test of the core.

**Symptom.** A TLA+ violation has 20,502 `transitions` in the flat space and 20,401 on sets, and `rule_coverage` differs likewise.
The verdict, the states and the digest agree.

**Cause.** The level with the violation is expanded too. A rule that writes a value outside the layout fails with an overflow,
and its firings in that state are not counted. The violation has priority, so the search is not repeated with a wider layout.

**Rejected designs.** None was implemented. The first two were ruled out by running variants of the case.
- Counting an overflow as one firing. With `stock' \in {-5, -6, -7}` in the 101 violating states, 303 firings are missing, not 101.
- Giving the overflow priority. If the violating states lead to a function with 90,000 keys, the flat space omits these steps too.
  A restart for such a value risks the size limit, the limit of 64 layouts or the deadline, and so the loss of the violation.
- Recounting the overflowing states without a layout. A level on sets can have too many of them to enumerate.
- A leaf of the decision trees that is both a firing and an overflow. Whether a constraint or property fails on that step would
  still be unknown, and a failed step is no firing.

**Fix.** A TLA+ safety violation counts the firings from the levels before its own, as `--max-depth` does. Those levels have no overflow,
so the count is exact in every layout.

**Test.** `restarts::the_firings_of_a_violation_do_not_depend_on_the_layout` and `a_violation_counts_the_firings_of_all_earlier_levels`.

**Cost.** The counts of TLA+ violations are lower than in earlier versions: 20,301 in this case. A TLA+ search on sets in level order
counts its firings per level, and not once.
