# Demotion left three voters of five

Case `demotion-below-two-thirds`, found by an independent, model-run test of durability.

**Symptom.** After two of five nodes were demoted, one old disk and one late node replaced a saved violation by a
verified run.

**Cause.** The minimum `2 * (n / 3) + 1` rounded before it multiplied.

**Fix.** The minimum is `2 * n / 3 + 1`. `cluster remove` could shrink the voters in the same way, and now refuses if a
majority of the remaining voters would be at most a third of the nodes.

**Test.** `membership_manager::tests::more_than_two_thirds_of_any_number_of_nodes_keep_voting`.

**Cost.** Clusters of 2, 5, 8 and so on nodes demote one node fewer.
