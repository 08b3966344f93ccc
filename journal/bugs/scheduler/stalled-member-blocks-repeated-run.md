# Stalled member blocks repeated run

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** A run that was repeated for lack of memory never ended while the disk of one member was stalled.
- **Cause:** Such a run evicts no straggler, because it needs the memory.
- **Fix:** See [stalled-sole-member-never-evicted](stalled-sole-member-never-evicted.md).
- **Test:** `disk_probe::tests`.
- **Cost:** None.
