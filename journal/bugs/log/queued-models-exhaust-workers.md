# Queued models exhaust workers

- **Found by:** An independent, model-run test of clients' histories.
- **Symptom:** With 60 MiB of queued models, workers of 128 MiB reached 300 MiB, and runs ended as out of memory.
- **Cause:** Every node holds the queued models, and a snapshot copies them several times.
- **Fix:** Partial. The leader refuses a submission, as for a full queue, beyond a sixteenth of the least memory limit of a
  worker. A full fix would keep the models in the store. A leader to which no worker has connected yet does not know the
  limits.
- **Design of the full fix, which is untested:** After a batch of commands, move the texts of each queued run into a table, by run id and
  checksum, and keep their length in the run. Restore them when the run ends, is read or is imported. Remove a row with the first snapshot
  that lacks its run, and send the rows to a follower before its snapshot. The leader adds the texts to a directive when it sends it.
- **Test:** `admission::tests`.
- **Cost:** With workers under 1 GiB, the queue holds less than 64 MiB.
