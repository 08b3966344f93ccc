# Stalled sole member never evicted

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** A run whose only member had a stalled disk never ended, beside idle workers.
- **Cause:** Heartbeats do not touch the disk. Only neighbors detect a straggler, and a repeated run evicts none.
- **Fix:** Each worker opens an unnamed file on the volume of its segments every second. If that takes 10 s, it closes its
  session until the disk responds.
- **Test:** `disk_probe::tests`. A real stall needs root, and is not part of the tests.
- **Cost:** One file a second on each worker.
