# Level differs after fault

- **Found by:** The audit, with `--partitions` on a loaded machine: seeds 3003, 3009 and 3016 of 3000 to 3019.
- **Symptom:** On a cluster, a search by levels (`--max-depth`, `--witness`) ends as failed: "level 33 differs from its ledger entry of an earlier epoch".
  It needs no fault: 5 of 24 checks of `models/outbox.m` with `--max-depth` failed on four workers that shared three cores. No verdict was wrong.
- **Cause:** Since f4fa800, the levels of a sole owner are logged while its round runs. If it moved between sets and the flat space within that round,
  the engine put the new strategy at the index at which the round had begun, which those levels held already.
- **Fix:** The sole owner's report carries the levels that it has published for an abandoned strategy. Every member logs them before the next strategy.
- **Failed attempts:** A memory shortage of sets does not show the bug in a test, because the first shortage ends the round without a new strategy.
- **Cost:** That report grows by one ledger entry per level or page of the round.
- **Test:** `the_levels_of_a_strategy_that_a_sole_owner_abandons_are_logged` in `crates/engine/tests/large_trees.rs`.
