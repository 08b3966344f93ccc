# Concurrent runs

## Problem

The cluster executed one run at a time. A check of 0.01 s waited 58 s behind a long run, and a suite of small
models kept one of 600 machines busy.

## Options

The first three were rejected on paper, and have no measurements.

| Option | Why not |
|---|---|
| Each worker has one run; a small run preempts or uses a reserved pool | A hand-over takes longer than the small run. A pool of one worker is a quarter of a small cluster. |
| Every run on every worker, shared by the kernel | It needs no hand-over, but each large run gets a fraction of the memory, and each round waits for the most loaded worker. |
| A process per run | It isolates memory and crashes best, but every batch crosses another socket, or every run needs its own port. |
| **Guests and shares** | Chosen. |

## Design

A worker has one slot and one compute thread per run. Every run starts as the *guest* of one worker, beside
whatever runs there. A run that keeps its members busy asks for 16 times as many, and gets a *share*: workers that
no other large run is allotted. The allocator only states which workers each run should have. Each run then
converges by itself: newcomers compile the model before the epoch that adds them, and leaving members hand their
shards over before the epoch that drops them. Until then two runs share a worker, so nothing waits for anything.

- Demand follows measured busy time, not the frontier's size, because a frontier of sets says nothing about work.
- A run younger than 2 s takes only free workers. Otherwise a check of 0.5 s would cost a long run two epochs.
- A guest without a share returns to the queue after 3 s. Keeping it would block the slot for small checks, and
  pausing it would keep its memory.
- A guest on a member of a wide run delays every round, so one worker in 16 then stays free for a minute.
- Memory is a limit on the process, so a run cannot tell whether it or its neighbor exhausted it. It is repeated
  with a share, and then with the whole cluster, before it ends as incomplete.

## The log

A tiny run takes three entries. Entries are applied in batches, confirmations of the leader are shared between
concurrent reads, and a snapshot is taken at most once a second, since it copies the queue. A follower lists the
runs that it has, and receives only the others. These changes were not measured one by one.

Rows are compressed JSON, so that a field can be added without a migration. The queue's limit is part of each
submission's entry: raising a constant would make a replay accept a submission that had been refused.

A deleted run keeps its rows until the next snapshot. A replay looks up the keys of submissions in those rows, and
without them a retry would become a new run on one node only. For the same reason a leader restarts the transfer of
a snapshot if a later one has removed rows meanwhile.

## Measurements

`crates/cluster/examples/load.rs` generates the load and checks every state count.
