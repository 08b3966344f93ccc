# Snapshots of a growing queue raised the memory of every node

Found from a lead of an independent, model-run test of the log's fixes.

**Symptom.** With 30 queued models of 1 MB, followers peaked at 256 MiB instead of 67 MiB.

**Cause.** Since [-replay-exhausts-restarted-worker](../commands/log-replay-exhausts-restarted-worker.md), every 4 MiB of entries caused a snapshot,
which copies the queue several times. It saves no memory at a restart while those models are still queued.

**Fix.** The entries must exceed the queued models by 4 MiB. The same followers peak at 70 MiB. A snapshot for the number of entries or for a deletion still
[copies the queue](queued-models-exhaust-workers.md).

**Test.** `simulation::restores::a_large_model_causes_no_snapshot_while_it_is_queued`.

**Cost.** A restart may replay as many more bytes as the queue holds.
