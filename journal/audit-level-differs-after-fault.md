# audit-level-differs-after-fault

- **Found by:** The audit, with `--partitions` on a loaded machine: seeds 3003, 3009 and 3016 of 3000 to 3019. They had passed once before on the same code.
- **Symptom:** A run of `models/outbox.m` with `--max-depth=20` or `--witness` ends as failed: "level 33 differs from its ledger entry of an earlier epoch".
  Each followed a partition or a wipe, in the phase `exploring` or `planning`. No verdict was wrong.
- **Cause:** Unknown. An untested guess: since f4fa800, a member logs the levels of a running round, which a later epoch may repeat with another plan.
- **Fix:** None was tried.
- **Test:** None.
