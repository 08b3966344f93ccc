# Backup and restore

## The problem

A backup was a copy of one node's `log.redb`, and a restore was that copy in an empty data directory. The nodes had to guess that the file was
a backup, and which of two forks should win. [The replicated log](replicated-log.md) has that history. Three defects belonged to the storage:

- The copy of a node that was catching up lacked runs, or held rows that its state had not reached.
- A restored log counted on from its last id. `check --cluster` printed only that id, so `status 2` of a lost violation gave a later run's "verified".
- The automatic import of forks tracked origins, offsets, aliases, imported deletions and second runs, and each fix to it caused the next bug.

## A restore appends

`cluster restore` is a client. It sends `ReserveIds` for each file, and then `RestoreRun` for each run that would change the log. Both are idempotent.
The migration of an old cluster proposes the same commands. One table maps every earlier handle of a run to its current one.
The import rules of log format 3 are frozen in `store/legacy`, because later entries of such a log name runs by id.

We changed three details of the first design:

| First design | Problem | Now |
|---|---|---|
| A run gets the id `max(last + 1, its own)` | A late disk's runs would always lose their ids | The log records skipped ids, and a restored run may take its own |
| Any other outcome is a second run | With two backups in a row, the handle selected a recomputed run and not the saved verdict | A verdict ends an unfinished copy. Unfinished runs are sent last. |
| Deletions are not exported | After a migration, the handle of a deleted run gave "no such run", exit code 3 | Deleted ids are copied into unused ids only. They never delete or withhold a run. |

## Bare ids

Scripts use `run_id`, so printing handles is not enough. The ids that a lost cluster assigned after its backup are unknown.

| Option | Result |
|---|---|
| Refuse every bare id of a run that was submitted after a restore | Safe, but those scripts break for good |
| Skip a fixed number of ids | Two clusters that are restored from one backup, one after the other, assign the same ids again |
| Random ids from the start | Every user pays for a rare event, and ids lose their order |
| Skip nothing after a sealed backup | The successor may be lost too, and the same backup restored again |
| **Skip to the Unix time in milliseconds** | Chosen. No cluster averages a run per millisecond, and the ids stay below 2^53. They have 13 digits. |

A first version skipped `max(time, last + 1,000,000)`. Within 1,000 s of an earlier skip that is the fixed gap again, so the gap now applies only if the clock is behind.
The log skips only if the file has ids that it has not reached, or if ids collide. So undoing a deletion, a repeated restore and a migration keep the short ids.

If the file gives id N to another run than the cluster, the histories have diverged. Every id from N to the next skipped one is then refused,
also beyond the file's last id, where lost runs may lie. We considered comparing cluster ids instead. Machine images fork a cluster under one id, and a collision shows both cases.

Limits:

- Before any restore, nothing tells a new or rolled-back cluster which ids were used. Only handles are safe then.
- A fork is not noticed if the file ends before it.
- Up to version 0.2.0, a handle's checksum covered only the key. Two forks that gave one id to one `--key` have equal handles, and the run that the cluster had first keeps it.

## A backup

A long read transaction would block the compaction of redb, so the client asks for pages of 1 MiB, and names the ids that it has.

| Moment of the backup | Problem |
|---|---|
| The first page | A deletion removes rows that are still needed. Starting again may never end. |
| **The last page** | None while pages are faster than new runs. It carries the state, which selects among the rows. |

The file is a stream of the database's own rows, with a count and a SHA-256. A CRC over rows that each end in their CRC would depend only on their lengths.
The reader loads it into a temporary database, so backups and raw logs share one path, and nothing is restored before every file is verified.

A scheduled backup of an empty new cluster would replace the only copy of the lost runs. The first guard compared cluster ids. An independent test rolled all
disks back, which keeps the id, and lost the runs. The guard now compares the runs. That test also passed the `log.redb` of an upgraded node, whose later runs were then in another file. [The upgrade](replicated-log.md#migration) now renames the old log instead.

## Delayed requests

A late copy of a deletion names the current id, and the leader resolves no alias for it, so it cannot delete the restored run. A late copy of a restore
could undo a later deletion. It therefore carries the number of deleted runs that its client last saw, and has no effect under another.

## Tests

Random histories of three logs submit, finish, delete, back up, roll back and restore, with an interruption in each restore. With 40 steps they changed only 35 ids in 40 histories,
and found nothing. With 100 steps they found that a repeated restore refused more ids: it marked a divergence again, after restored runs had filled the ids behind it.
400 histories pass since. Of five planted bugs, the tests missed one, the ambiguity of an alias's id, which now has its own test.

The fixtures of four releases found that the aliases of deleted runs were dropped. Before the import rules moved, we recorded 52 logs from their tests,
with the run that each handle selected. All select the same run after a migration.

One measurement, of a development build on three cores of a machine with a load of 100, with 1,150 runs in a file of 160 MB:

| Command | Time | Memory of the client |
|---|---|---|
| Backup | 1.8 s | 35 MiB |
| Backup that replaces that file | 5.3 s | 41 MiB |
| Restore into an empty cluster of four nodes | 13.0 s | 41 MiB |
| The same again | 3.4 s | 41 MiB |
| After a killed restore, and with the leader killed | 14.1 s, and an equal list of runs | 41 MiB |
