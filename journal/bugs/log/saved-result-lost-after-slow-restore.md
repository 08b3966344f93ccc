# Two formations had the same log ids

Case `saved-result-lost-after-slow-restore`, found by an independent, model-run test of the operator's tools.

**Symptom.** A result that was saved after a slow restore became a verified run of the backup at the next restart.

**Cause.** The wiped nodes formed a second cluster with term 1, leader 0 and index 0 onwards. Raft's log matching took
the backup's entries for the new ones.

**Fix.** Every term has a random nonce, and so has the first entry, so equal log ids imply equal entries. A log keeps
the last log id of each leader, across snapshots, and a lower bound of its commit index. A node accepts nothing from a
leader whose history lacks its committed entries. It renames its log instead, and says why.

**Failed attempt.** With unique terms alone, the simulation still mixed two histories. The backup's node answered with
its vote, which named the new leader's node id in a higher term, and openraft resumed that leadership without an
election. The transport now replaces such a vote by one for no node.

**Test.** `simulation::restores::any_backup_restores_however_late_and_outranks_the_lost_history`.

**Cost.** Log format 3. A follower that lags at an election needs one more round trip. A node that missed over 1,024
leaders renames its log and catches up from nothing. Two formations that both predate format 3 cannot be told apart.
