# An upgrade reused the ids of a fork

**Problem.** The old logs of a cluster can have forked, if a member has a disk from before a restore. The migration copies one of them. If at most half of the members had entries since
the restore, it could be the fork. A bare id then selected the fork's run, and new runs took ids that the other logs had given out.

**Cause.** The leader had every member's handles, but used them only to choose a log. Three earlier fixes had refined that choice. No choice is always right: with one member on each side,
nothing says which log the users last saw.

**Fix.** The choice stays, and no longer decides what an id means. The migration skips every id of every log, and refuses an id that two logs dispute unless most members agree. That is the rule
of a [restore](../../design/backup-and-restore.md#bare-ids), and its command. Refusing every disputed id would have punished the usual case, a deposed leader's uncommitted submission.

**Not fixed, because it cannot be.** If most disks are rolled back together, no member knows that later ids were used. It equals a power loss, so skipping to the clock there would give every
user ids of 13 digits after a restart. That is beyond the fault model, confirmed results are lost with it, and the manual says that only handles are safe then.
