# The digest of an incomplete result was not that of its states

- **Found by:** An independent, model-run test of the fixes.
- **Symptom:** It differed from the digest of `--max-depth` on the same states.
- **Cause:** It was the sum of the ledger's checksums, as in version 0.1.0. Those now depend on the space, and only the audit
  computes the digest.
- **Fix:** Such a result has no digest: the field is all zeros, as for a simulation, and `diff` never calls two of those the same.
- **Not chosen:** A scan after the stop would delay it, and is impossible once a member is lost.
- **Against the promises:** An incomplete result promises its reason, what holds so far, and levels that are a prefix. No version gave it the
  digest of its states, so the zeros replace a wrong value. They are no `null` because programs read the field as a string.
- **Test:** `incomplete::a_stopped_deep_search_lists_every_level`.
- **Cost:** Cancelled runs of version 0.2.0 on a cluster show zeros too.
