# One engine for whole states and for sets

## Problem

The first engine stored a core with a bitmap of leaves, and paid for every state. Two prototypes on sets beat
it by 50 to 100 times on the outbox models, and lost to it on permutations and long counters. Both ends were
needed, with one ledger, one recovery and one way to find a schedule.

## The boundary

- **A trait per state**, with a unit set for flat states. Not built: the flat table needs hundreds of probes in
  flight, and its keys are not the states.
- **A trait per batch of entries** (chosen). An entry is some words that only the space understands. Shards,
  histories, routing, transfers, checkpoints and spilling see slices of them, and call the space to encode them.

The first flat space behind it was a plain hash table. Replacing it by quotiented keys added one method to the
trait. The layered adapter passed the differential tests, 200 models under every option, on its first run.

## Insert at once, instead of queueing successors

The first engine queued every successor until the next round. With a quarter of the states in one level and 12
successors each, that alone is 24 bytes a state, by calculation. Now a thread inserts a full buffer under the
shard's lock, and only new states wait. A round then has two phases, closing and expanding, and any thread can
expand any slice of a level. Sets need that, since a level may have fewer cores than there are threads.

## Narrow levels

On one shard a round runs levels in a loop, until 16,384 entries or 20 ms. In a profile of `deep_pipeline`,
100,000 levels of 100 states, that loop has about 1% of the samples. The table has a third.

## Plans in the ledger

Levels used to be a function of the problem, so any copy of the ledger was as good as another. Plans depend on
timing.

- Clearing the logged ledger at a change of plan would need a new log command, and a rule for updates in flight.
- Appending the strategy as an entry (chosen) keeps the log append-only. A count of 0 marks it, which no level
  has, so ledgers of version 1 read unchanged. Strategies are ordered, and an epoch takes the greatest.

One defect came from this. Each member kept its own record of when it had last planned, across epochs. After
a fault, a new member began a planning round while the others began a level. The black-box audit found it as
"the members reported different steps". Whatever decides a step now comes from the merged inventory.

A change of plan restarts the search. Converting the stored states was not built: while plans are compared at
times that grow fourfold, a restart loses at most the time so far.

## Results that must not depend on the plan

| Difference | Found by | Resolution |
|---|---|---|
| Edge-lean skipped firings only in the flat space | Design | `transitions` counts every enabled firing |
| A state whose only enabled rule fails was a deadlock on sets | 1 of 500 random models | A failing rule prevents a deadlock |
| Sets hit covers in a state that violates an invariant; native code stops before them | 1 of 500 | Sets follow the native order |
| Representatives hit fewer instances of a cover than all states do | About 1 of 1,500 | The summary closes covers over orbits |
| The replay of a failing rule stopped early, at an unchecked liveness condition with the same message | 15 of 105,000 | Replay skips those conditions |

The ordinary differential test had missed the third row, because it
compares with the reference checker, which does not specify covers at a violation. Comparing the whole summary
of a layered search with that of a flat one found it at once.

After the first four were resolved, 105,000 random models each ran flat, and with a random plan in both orders.
Only the last row's defect showed, and those 15 models pass with its fix. About 70% of the runs were on sets; the
other models do not suit them. 1,800 seeds of the simulator passed with random plans.

## Width

A search on sets first took more members only after a slow level with 16 entries per member. `three-updates`
on 8 workers had about 500 entries in all, and ran 24 of its 56 s on one worker. Now any slow level that sends
more entries than there are members widens it. That does not make few cores scale: a closure cannot be stolen,
and members share no memos. `fifo-large` took 13.5 s on 6 workers, one of which owned nothing, against 4.6 s on
6 threads. Both are single runs on a heavily loaded machine.

## Stopping

Batches double from 1 to 256 entries while they take under 2 ms. That stopped a model whose rules are always
slow in 0.15 s, but took 16 s on one whose rules become slow in the third level. The native expander now reads
the stop flag before each rule, and after every 8 states in a model that has loops.

## Memory

mimalloc's purge delay was set to 0 under pressure, from any thread, which its documentation forbids. Without
that, a search of 285 MB under a limit of 96 MiB ended as out of memory. Having each thread release its own
cache cured that, but the peak was still 5% over the limit, because a spilled table is copied when it is loaded.
Releasing freed memory around each load and spill, and a smaller table, keep it within the limit.
