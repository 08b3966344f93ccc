# A successor skipped a bound on the size of a bag

Found by comparing 94 public configurations with the counts of TLC, after [narrow keys](../../design/narrow-keys.md) were merged. No release had it.

**Symptom.** Raft with two servers had 266,946 to 267,656 states instead of 266,744, because some successors passed `Cardinality(DOMAIN messages) <= 4`. An invariant on a size could likewise be skipped in an excluded successor.

**Cause.** A successor skips a conjunct that reads no bit which it has changed. The bits of a size were listed by hand, and lacked the extensions of the remainder and of the rare counts. Two escaped remainders differ only there.
The random walks missed it, because the changed bits are united over many successors, of which one nearly always changed a flag.

**Fix.** The bits come from the function that traces the size query for every other table.

**Test.** `narrow_keys::a_bound_on_a_size_excludes_a_successor_that_changes_only_an_escaped_remainder`, which also plants the fault.

**Cost.** Not measured. It adds at most two words to a test that runs once per batch.
