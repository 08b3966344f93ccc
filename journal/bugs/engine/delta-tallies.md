# A delta could lack states unnoticed

A delta had checksums of its bytes, but nothing compared its states with those that were inserted. The ledger cannot do that: two correct chains of one
shard may hold different candidates, and a candidate that is missing from a level is missing from both sides of every equation. So a defect in listing, encoding,
saving, restoring or merging candidates would have given a wrong count, or a false "verified". None was known, but four planted ones did that.

The shard now balances each hand-over.

| From | To | Check |
|---|---|---|
| Insertions | The list of unsaved entries | The visited set adds the hash of each new row, and exchanges that of a replaced one. It covers origins and set ids. The shard keeps the sum when it empties the set. |
| That list | A section | The section has the count and checksum of its states, which do not depend on a codec |
| Sections | A chain, its copies and the next owner | Each delta's header has the shard's sum so far, beside its position. Closing a level compares the sections with it. |
| Blocks | A visited set or a merge | The decoded rows, before duplicates are removed, must add up to the tallies. That holds for each pass, and for summaries too. |

| Option | Judgement |
|---|---|
| Count every successor from its sender to the merge | A visited set drops duplicates, so the sum would need the hash of every dropped row, and would still trust that decision |
| Tallies of deltas in the ledger | A chain may be ahead of the ledger, and an aborted round leaves insertions that no ledger has |
| **Tallies in the shard and its chain** | Chosen. It costs one hash for each new row of a visited set, and one for each merged row. |

A merge hashes ranked rows directly, by one term for each distinct value. So closing a cold level no longer interns its states only to compute their checksum.

Still trusted: that a row which an insertion or a merge calls a duplicate is one. `delta_tests.rs` plants the four defects, for states, states with origins and sets.
