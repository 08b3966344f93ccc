# A transfer on a slow link restarted for ever

Case `slow-follower-never-catches-up`, found by an independent, model-run test of the log.

**Symptom.** A follower at 10 Mbit/s never received an entry of 7.5 MB.

**Cause.** A heartbeat's deadline closed the connection during the transfer, and the entry's own timeout was fixed too.

**Fix.** A large message has no timeout. Its receiver reports progress while bytes arrive and while it stores them, and
the connection fails only without such reports.

**Test.** `simulation::availability::an_entry_that_outlasts_every_timeout_on_slow_links_is_committed_in_one_term`.

**Cost.** One empty frame each 0.5 s of a transfer.
