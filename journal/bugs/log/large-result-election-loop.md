# A large result deposed every leader

Case `large-result-election-loop`, found by an independent, model-run test of the log.

**Symptom.** A result of 17 MB on links of 100 Mbit/s caused an election every 7 s, and was never saved.

**Cause.** Heartbeats waited behind the entry on the same connection.

**Fix.** Messages of over 16 KiB have a connection of their own.

**Test.** `simulation::availability::an_entry_that_outlasts_every_timeout_on_slow_links_is_committed_in_one_term`.

**Cost.** A large message may need a TLS handshake first.
