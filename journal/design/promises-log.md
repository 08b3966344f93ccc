# Caveats, contradictions and leads of the log

| Item | Outcome |
|---|---|
| Caveat 5: credentials | Unchanged. The holder of a valid credential is trusted. A shared credential names no node and its authority's key is discarded, so only new credentials exclude a removed machine. |
| Caveat 13: machine images | Their runs are [imported](../bugs/log/restored-images-lose-results.md) and keep their handles. That entry shows why images must confirm runs. Conflicting generations still need an operator. |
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
| The set-up of [-cluster-never-forms](../bugs/log/wiped-cluster-never-forms.md) | One more run passed in 3 s. |
| A wiped added worker takes a stopped worker's identity with `--node HOST` | By reading, its files equal those of the first worker after a disk replacement. Unchanged. |
| A failover of 10.9 s, two late workers after a removal, a power loss before a cluster file is written | Not tried. |

## Machine images

Earlier releases ended the leader of restored images when any current node reached it. That let [one late node undo a restore](../bugs/log/late-node-undoes-restore.md),
and the fixes of that bug asked for over a third of the nodes unless the cluster had tripled. One node is enough again if the nodes that have followed that
leader are at most a third of the announcer's members, and their logs share an entry with its log
(`one_current_node_ends_the_leader_of_images_that_are_a_third_of_the_nodes`, which failed before). The rest of the old promise cannot hold:

- More than a third of images are outside the fault model, and look like a restore by an earlier release.
- Empty logs with an old cluster file get exactly the inputs of a cluster that the operator forms again after every disk was lost. One late node must
  not end that (`one_late_node_does_not_end_a_second_formation`).

## Tests and pages that had become weaker

| Item | Outcome |
|---|---|
| Removed nodes that answer each other exit within 25 s | A test on simulated time has the bound again. The test on processes has none, because a loaded machine delays their start. |
| The id of a run that restored images had confirmed | `node_changes` asserts it again, beside the submitter. |
| The audit's "under the audit's faults" | Removed. The page describes one check, and its promise is unconditional. |

## Further leads

| Lead | Outcome |
|---|---|
| No leader with a sole coordinator from two restores ago | [Fixed](../bugs/log/image-of-only-voter-blocks-election.md) |
| With 3 coordinators and 1 worker, killing each node that takes a run loses the quorum | Outside the fault model, in which one of four nodes fails. Without a quorum the run waits. |
| With `--voters coordinators`, all coordinators return from before a restore with their later cluster file, and no leader is elected | Reproduced, and as documented: they are all the voters, and wait for the restored file. Each logs that advice, and no log is renamed. |
| A clock that is set back between two restores | A third of old disks from between them replaces no log: `a_clock_that_was_set_back_between_two_restores_does_not_undo_the_second`. By reading, the second restore then has the protection of one that is not recorded: if the lost history had tripled, one of its nodes ends it, and its logs are renamed for an import. |
