# A snapshot never reached a node on a slow link

Case `snapshot-never-reaches-slow-node`, found by an independent, model-run test of the operator's tools.

**Symptom.** An added node at 10 Mbit/s never caught up with a queue of 128 models.

**Cause.** The snapshot holds the whole queue in one message, which had a fixed timeout.

**Fix.** [A large message has no timeout](slow-follower-never-catches-up.md). Under load, that alone failed: the
entries after the snapshot were purged during its transfer, so the node needed the next one. The leader now keeps the
entries that a live follower lacks.

**Test.** `simulation::availability::an_entry_that_outlasts_every_timeout_on_slow_links_is_committed_in_one_term`.

**Cost.** A leader keeps up to 16,384 entries for a slow follower. A deletion still purges all.
