# A replay took a restarted worker past its memory limit

Case `log-replay-exhausts-restarted-worker`, found by an independent, model-run test of clients' histories under faults.

**Symptom.** After 15 runs of 8 MB models, small runs on a restarted worker ended as out of memory.

**Cause.** A snapshot needed 64 entries of any size, and openraft decodes all entries after the snapshot at once.

**Fix.** 4 MiB of appended entries also cause a snapshot.

**Test.** `simulation::restores::a_large_entry_causes_a_snapshot_so_that_no_restart_replays_it`.

**Cost.** Up to one snapshot a second while large models are submitted.
