# The cost of overflow areas

## The problem

An area must hold the longest state of a search, so most of it is 0 in nearly every state:

| Specification | Words of a state | Of those, in areas | Mean use | Greatest use |
|---|--:|--:|--:|--:|
| Kafka 3.5, complete | 28 | 20 | 0.4 | 6 |
| KIP-966, depth 13 | 59 | 44 | 0.5 | 12 |
| Zab, 640,000 states | 24 | 19 | 1.7 | 9 |
| etcd, depth 11 | 50 | 26 | 0.2 | 1 |

Dictionaries, packing, copies and new pages took over half of both Kafka runs. By the profile, states without the unused words would save about 20% there.

## Options

| Option | Outcome |
|---|---|
| Smaller areas, and a restart when one fills | Rejected on paper. The greatest use grows until late in a search, so the last restart costs about what the narrow states save. |
| **A dictionary stores and hashes a value only up to the last word that any value has used.** A longer one rebuilds its table. | Chosen. Ids and hashes do not change, because the linear hash of a 0 is 0. Not timed alone. |
| **Packing skips lanes without bits, and reads the rows once for all headers** | Chosen. Not timed alone. |
| **With `--max-depth`, sampling expands no state at that depth** | Chosen. KIP-966 to depth 13 has 29 words instead of 59, and takes 3.1 to 3.5 s instead of 4.4. Raft with joint consensus has 55 instead of 101, at the same time. etcd, Zab and BookKeeper gained 5% or less. |
| A sample of four times the size | Rejected, because it delays every unsaturated specification by about 0.5 s. Kafka 3.5 then has 18 words instead of 28, and takes 4.8 to 4.9 s instead of 5.8 to 6.2. Zab, KIP-966 and BookKeeper gain less than it costs. Walks on decision trees would make such a sample cheaper. |
| Widening in place | Not built. See below. |

The times are processor seconds on one thread of a loaded machine.

## Why areas fill

Three of nine public specifications, searched one or two levels deeper than in the benchmark, started again. The causes differed:

| Specification | Cause | Change | Effect |
|---|---|---|---|
| Raft, depth 11 | A kind of message that no sample had took 28 bytes, half of them for its field names. | **The domain of each record constructor has a short code in the universal format.** | 15 bytes. The search no longer starts again after 76% of its expansions. |
| BookKeeper, depth 16 | Sampling ended early at a deadlock, which `--deadlock off` had told the search to ignore. | **The lowering gets that option.** | Expansions and invariants to depth 14 take 0.88 instead of 1.14 s, and sampling 0.3 instead of 0.1. |
| etcd, depth 11 | No sample has a leader, so each log has one length, and is split by it. | None | |

Neither change can affect a result. The codes are a list like that of any other format, and a layout may come from any sample. Hints keep the format without that list.

For etcd, giving the state of the overflow a depth of 5 to 9 did not narrow the second layout. At most 256 flags per bag saved a quarter of the expansions to depth 11, and nothing to depth 12, so the limit stays.

## Widening in place

A full area still restarts the search. A state of the wider layout is the old one with zeros after each area. That keeps the order of states, their origins and the digest, and would keep the hashes if
their multipliers did not depend on the number of words. So a widening could be a recovery: the new epoch reads the old chains, inserts the zeros, and repeats only the level of the overflow. That needs
a word count in each run of a chain, a ledger that can forget the violation of its last level, and a restart that keeps its ledger and its directory. A change of shape would still restart.

The gain would be smaller than it seems, because a restart also draws a better sample. BookKeeper to depth 16 on its first, poor sample took 10.6 s of expansions with an area that was large enough, and 2.2 s with the restart (single runs).
