# Replay gone for witness failure

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** The failure of a TLA+ `--witness` predicate replayed as "gone" on the unchanged specification.
- **Cause:** Only the claim of a cover named the predicate, so `replay` did not evaluate it.
- **Fix:** A schedule that claims a failure holds the predicate.
- **Not fixed:** Such a schedule of an earlier version names no predicate, and must be written again.
- **Test:** `confirmation::failure_of_a_witness_predicate_replays`.
- **Cost:** Schedules have the optional field `witness`.
