# When an exhausted run is repeated

## The problem

A run that lacks memory or disk space should end as incomplete only if the cluster cannot do better. That rule had grown into a
ladder of six explanations, tried in a fixed order, each added for one bug: a coordinator, a full disk, the leader, small workers, new
workers, and missing ones. The ladder remembered which *nodes* had failed, and it had three defects:

- Two known issues were its next cases: a leader that is the only large worker, and disk space that is freed while the run waits.
- With [token workers](token-workers.md) it never ends. Every attempt loses a worker, and some worker is always new.
- It logged only "returned to the queue". A run that started again at level 0 after a loss near its disk limit gave no reason.

## Options

| Option | Verdict |
|---|---|
| Two more rungs, and a counter for token workers | The third fix to one mechanism. The order of the rungs was itself the cause of the first known issue. |
| The member reports the resource and the bytes that it lacked | The best input, but a search does not know them: it lacks the next table, not the rest of the search. Every member also reports a shortage of the sets. Not built. |
| One maximum per dimension over all failed attempts | Rejected on paper. It misses an allocation that is at the maximum in two dimensions which no single attempt reached together, such as all workers after a full disk was emptied. |
| **A list of the capacities that failed** | Chosen. |

## The rule

The *capacity* of an allocation is its total memory, its least memory, its least disk space, and whether it includes a coordinator
or the leader. An attempt that had its whole allocation to itself, from its start, proves that capacity too small.
`Exhaustion::decide_retry` repeats the run if some allocation exceeds *every* failed capacity in at least one respect. The old rungs only
propose allocations now, so their order affects how soon the right one is tried, and no longer whether it is. The same function decides for a waiting run.

An attempt that lost a worker, shared one or started on fewer proves nothing, and is repeated as before. Each repetition is an event with its cause.

It ends, because each conclusive attempt adds a capacity that later ones must exceed by a margin: an eighth for the least memory and
for the memory of token workers, and a factor of two for disk space. The memory of the cluster file's workers has no margin, so one
returning worker of 60 still counts. Lost token workers excuse only two attempts. Without that bound, the simulated run that fits no allocation
was repeated 16 times, until an attempt happened to lose nobody. With it, it is repeated at most four times.

## What changed for users

- Both known issues are closed.
- A run is no longer repeated on workers that have already failed it alone, nor after a worker restarts with a *lower* limit.
- A run waits without a limit only for workers of the cluster file. If token workers have just vanished, or it ran on coordinators alone, it waits 60 s.

## Replacements during a recovery

Near `--disk-limit` the sender logs are deleted, so the survivors of a loss expand everything again and store the lost states themselves.
In one case, seven survivors did that for 31 s and then ran out of space, while the replacement had been waiting since the first second, because nobody was
admitted during a recovery. The run took 183 s instead of 96 s.

Replacements are now admitted during a recovery if a member uses over half of its memory or disk space. Each join starts the recovery
again, so there is at most one per failure. Admitting whenever the forecast shows a gain would not have helped: one worker of eight for
the last fifth of a run saves less than a join costs.

A smaller copy of that case had 11.4 million states, four token workers and `--disk-limit 24MiB`. One worker was killed at 77% of the states, and another started a second later.
It joined 1.6 s after the loss, and the run verified without a repetition, with 20 MiB on the fullest disk. The original case was not run again.

## What remains

- A member reports its files with its heartbeats, so a disk that fills quickly seems to grow when the run's files are deleted. That can cause one needless attempt of a waiting run.
- A new leader has forgotten the failed capacities, and tries them again.
