# Caveats, contradictions and leads of the log

| Item | Outcome |
|---|---|
| Caveat 5: credentials | Unchanged. The holder of a valid credential is trusted. A shared credential names no node and its authority's key is discarded, so only new credentials exclude a removed machine. |
| Caveat 13: machine images | Their runs are [imported](durability-restored-images-lose-results.md) and keep their handles. That entry shows why images must confirm runs. Conflicting generations still need an operator. |
| Caveat 14: half of the voters lost | Results that any log still holds are imported when its node returns. A restored log cannot know the ids of the lost history. |
| Contradiction 10: ids and lost runs | The runs no longer disappear. The page now says that a deletion frees no id, and that only a handle is stable across a restore. |
| Contradiction 11: client versions | Both pages were right. The operations page now refers to the changelog for changes of the protocol. |
| Caveat 8: `--voters coordinators` | Unchanged. The option gives up that tolerance on request. |

| Lead | Outcome |
|---|---|
| Wiped and new nodes form a second cluster | The earlier runs are imported: `a_late_log_keeps_its_runs_after_a_new_cluster_has_accepted_one`. |
| A crash during a restore, after `log.used` is written | The file is now written only once the restore is committed. Not reproduced, and it has no test. |
| Removing all three voters at once | Not reproduced on real processes: two removals succeed, the third exits with 2, and a check then passes. |
| A flipped primary bit in redb's header | A cleanly closed local log with two runs still listed both. Not tried on a log that was copied while open. |
| An unsynced data directory, deletion of an unreadable run, a relay's 300 ms | By reading, fixed earlier: `sync_ancestors`, `remove_runs`, `LARGE_MESSAGE_RELAY_TIMEOUT`. |
| The set-up of `durability-wiped-cluster-never-forms` | One more run passed in 3 s. |
| A wiped added worker takes a stopped worker's identity with `--node HOST` | By reading, its files equal those of the first worker after a disk replacement. Unchanged. |
| A failover of 10.9 s, two late workers after a removal, a power loss before a cluster file is written | Not tried. |
