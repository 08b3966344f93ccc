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
| **Small runs and shares** | Chosen. |

## Design

A worker has one slot and one compute thread per run. Every run starts as a *small run* on one worker, beside
whatever runs there. A run that keeps its members busy asks for 16 times as many, and gets a *share*: workers that
no other large run is allotted. The allocator only states which workers each run should have. Each run then
converges by itself: newcomers compile the model before the epoch that adds them, and leaving members hand their
shards over before the epoch that drops them. Until then two runs share a worker, so nothing waits for anything.

- Demand follows measured busy time, not the frontier's size, because a frontier of sets says nothing about work.
- A run younger than 2 s takes only free workers. Otherwise a check of 0.5 s would cost a long run two epochs.
- A small run without a share returns to the queue after 3 s. Keeping it would block the slot for small checks, and
  pausing it would keep its memory.
- A small run on a member of a wide run delays every round, so one worker in 16 then stays free for a minute.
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

On 64 one-core virtual machines and 3 one-core coordinators, all voting, with round trips of 2 ms or more through
tunnels that use the same cores. Processors differ by up to a factor of 2. Each figure is one run unless two are given.

| Load | Result |
|---|---|
| 1,000 runs of 10^3 to 8 x 10^8 states, one at a time | 224 s |
| The same mix, 128 at a time | 43.7 s; 38.7 s in another order. Small runs: p99 of 1.6 and 1.8 s. |
| The same, with the leader and 21 workers killed during the first seconds | 58.8 s, every count right. Small runs: p99 of 2.1 s. |
| 1.6 x 10^9 states alone, and beside 140 small checks | 35.6 s and 47.8 s. The checks: p99 of 0.64 s. An earlier pair gave 54.4 s and 42.9 s, so the noise exceeds the effect. |
| Tiny runs | 356 a second with 128 clients, 317 with 256, and 0.09 s each with one |

The mix used about 810 core-seconds, so it took 3.0 to 3.5 times its core-seconds divided by 64, against a target of
1.5. Its largest run sets the time: alone, it took 24 s and kept 43% of the cores busy.

Tiny runs first reached only 135 to 155 a second. A profile showed that the leader decoded every entry from its
disk once per follower, because it cached only four. A cache of 4 MiB and a delay of 4 ms to collect commands gave
the figure above; the two were not measured apart. With 256 clients that connect at once, the p99 was 6 s. The cause
was not found, so a suite uses 128.

In the mix, runs went from 13 to 12 and from 18 to 16 workers, each at the cost of an epoch. A share that is less
than a quarter too large now stays. That change came after these measurements.

A further 77,000 tiny runs went at 293 a second. With 100,000 saved runs, the leader used 41 MB and a follower 28 MB,
`runs` took 0.08 s, and each log took 640 to 710 MB. A node started in 3.5 s after a kill, which misses the target of a
constant time. The likely cause is that redb verifies the whole file when it is opened. That check stays, because
a damaged index could hide a saved run.

## No run waits for a much longer one

Two rules starved runs. A share never shrank below twice its memory, so a spilling run kept every worker, whatever its
priority. And a small run without a share went to the queue after 3 s until a large run ended, so a check of 2 s on a shared
core waited behind three long runs.

| Option | Outcome |
|---|---|
| The newest small run displaces the oldest | Rejected on paper: in a burst of checks of 4 s, each displaces the one before it, and those wait as before. |
| Suspend a share for the small run | Rejected on paper: it loses up to a checkpoint interval of a wide run for a check of seconds. |
| One more slot per worker, by least attained service | Chosen. An incumbent yields only to a run with a quarter of its service, so the work that suspensions lose is geometric. |

The memory floor no longer applies against a higher priority, since the memory pool lets a run spill beside another.

## Reaching a large cluster

A run went from 1 to 16, 256 and 600 workers. Each step waited for a report of member 0, which came every 250 ms, and then
for the newcomers' compilation. Now the second step is 64 times, reports come every 50 ms in an epoch's first second, and
the only run of a cluster is compiled ahead: by 16 workers after 50 ms, and by all after 250 ms. The step to 16 stays,
because it is the only evidence that the search parallelizes. None of this was measured on separate machines.

## 200 clients

An earlier test saw the slowest 1% wait 10.6 s at a median of 0.5 s. That no longer reproduces, and its cause was not found; the log and the client's search for a leader have been rewritten since.
With `load.rs`, 5,000 tiny runs and 8 local workers on an idle machine, three runs each:

| Fault | Mean wait, s | Slowest 1%, s | Ratio |
|---|---|---|---|
| None | 0.26 to 0.37 | 0.33 to 0.47 | 1.3 to 1.4 |
| The leader is killed | 0.33 to 0.53 | 1.9 to 3.3 | 4.6 to 6.2 |

The target is 3. All 200 clients, or 4% of the runs, wait for the election, whose timeout alone is 1.2 s.

A shorter timeout would start elections on every loaded machine. Instead, a follower whose connection from the leader closes connects to it once, and ends the lease if the port is closed.
That is safe, because the lease protects no read: each answer asks a quorum. It first waits for the requests that it is still answering, since one of them would renew the lease.
The same load, with the leader killed after 2 s, three alternating runs on an idle machine:

| Commit | Mean wait, s | Slowest 1%, s | Ratio | Ratio without the fault |
|---|---|---|---|---|
| `8e92d67a` | 0.30 to 0.32 | 1.71 to 1.78 | 5.5 to 5.7 | 1.3 |
| `e151690b` | 0.26 | 0.52 to 0.53 | 2.0 to 2.1 | 1.2 to 1.4 |

A leader whose machine vanishes, or that is paused, closes no connection and still costs the timeout. So does any leader of 48 or more members, because most of them hear it only through relays.
