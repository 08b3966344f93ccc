# Balancing: stragglers, hot shards and a duplicate filter

All figures come from one heavily loaded 32-core machine. Byte and state counts do not depend on that.

## Shards sized by speed

Every level waits for its slowest member. Stealing does not help on models with locality: a state costs
less to expand than to send twice. So the slow member must own fewer states.

Moving a state costs about as much as expanding it twice, and a move repeats the current level. The rules
follow from that:

- The trigger is each member's time over all levels under the current map, not over one level, so that
  noise cancels. The slowest must exceed the mean by a quarter and by 0.5 s.
- More than two thirds of the search must seem to remain, judged from the growth of the levels.
- Speeds are applied once per epoch.
- A fast member gets at most 1.1 times its share. With the 12% excess that rebalancing tolerates, the
  fullest member stays within 1.25 times the mean. Lifting the cap until memory matters was not built: the
  states would have to move back when they are most numerous. The price is that a cluster in which half of
  the machines are slow gains at most 10%.

`large` on 12 pinned workers, one of which shared its core with a busy loop; two runs each, the two
settings side by side on different cores:

| | Wall seconds | Fullest member / mean |
|---|---|---|
| Shares by thread count (`ignore_speeds`) | 25.0, 24.6 | 1.01 |
| Shares by speed | 11.2, 9.6 | 1.10 |

## Hot shards

On 16 workers the fullest member ended at 1.07 times the mean for `large` with the skewed test hash, which
sends 15 of 16 cores to one range, and at 1.09 for `hot_counters.m`. One run each.

## Sender-side duplicate filter

Commit 339e2d0 added an exact, direct-mapped cache of the states that a thread sent in the level, which kept
the greatest tag. Commit 4405a14 removed it. Bytes sent per state on 8 workers:

| Model | No filter | 4,096 slots | 262,144 slots |
|---|---|---|---|
| Outbox, `medium` | 0.21 | 0.20 | 0.19 |
| German, 5 nodes | 3.06 | 3.06 | 3.02 |
| `top_spin.m` | 31.55 | 31.53 | 31.28 |

It saved at most 10% of the bytes, where there are few anyway, and every run with it took at least 9% more
processor time. The likely reason is that edge-lean reduction already removes the duplicates that commuting
rules produce, and that the rest come from different senders.

## The memory limit

`large` on 8 threads peaks at about 3.4 GiB without a limit. With `--memory-limit 676MiB`, a fifth of that, it
peaked at 624 MiB and took 1.3, 1.6 and 1.4 times as long. The spill files fitted in the page cache, so a
machine without spare memory will be slower.

With mimalloc, smaller models then ended as incomplete although their live data fitted: the allocator keeps
freed pages for a second, and spilling frees many times the limit in that time.

| Attempt | Result |
|---|---|
| Force a collection above three quarters of the limit | Enough for one thread. With 4, `top_spin.m` and `chain_replication.m` still failed at 200 MiB. |
| Also set the purge delay to 0 above five eighths | `chain_replication.m` still failed, and `top_spin.m` on 8 threads exceeded 250 MiB by 0.4%. |
| Do so above half, and spill everything above three quarters instead of seven eighths | All three finished, at most at 91% of the limit. |

The figures for `large` are from the first attempt. The bound rests on measuring the resident size after each
128th of the limit that is allocated, so a single allocation that is large relative to the limit can pass it.

### Memory that the search does not own

The audit then saw runs with `--memory-limit 64MiB` end as incomplete on workers that had served many runs
([audit](audit.md), finding 3). The first guess was a leak, or the log's cache. It was neither: 100 equal runs left a
worker's heap at 11 to 15 MiB throughout, and the cache is 1 MiB. The search started with most of its limit in use.
Collecting one thread at a time under a debugger showed who held the memory.

| Cause | Change | Effect |
|---|---|---|
| 18 to 19 MiB of the executable's pages, most of them the compiler's | A search unmaps them when it starts and ends, and once more before it fails. | 8 to 9 MiB fault back in. `small` on 2 fresh workers needed a limit of 32 MiB, and now 24. |
| The replay of a liveness violation started rayon's global pool. Its thread per core never ended, and each cached free pages. | The replay has a pool of its own. | Not measured by itself. With both changes, a search still started with up to 54 MiB resident over 464 mixed runs. |
| The network thread cached 8.5 MiB, which only it can release. | It collects when it parks, after a search has asked for memory. | Up to 42 MiB, over about 330 runs |
| A long-lived block of 64 to 512 KiB, such as a connection's buffer, keeps a page of 4 MiB resident. | `.cargo/config.toml` builds mimalloc without such pages. | Up to 29 MiB, over about 330 runs |

Each figure is one trial on 3 workers. The last two changes together cost no measurable time: four alternating
runs of `medium`, `large`, `top-spin` and `typical` on 32 threads took 15.3 to 16.6 s before and 15.7 to 16.5 s
after. They also lowered the peaks, `medium` from about 800 to 465 MiB and `large` from 4,200 to 3,600.
`cargo install --git` does not read that configuration, so its workers can keep
the larger amount. Leaving file pages out of the measurement was rejected, because the resident size could then exceed
the limit.
