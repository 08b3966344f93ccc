# Every epoch repeated the whole audit

Under a symmetry the digest needs the orbit of every state, which was a sixth of a run of Neon. No audit fitted between two losses 15 s apart.

| Option | Judgement |
|---|---|
| Add the terms as levels close | The digest would no longer come from the visited sets, and a search that finds a violation on sets or changes its strategy would pay for nothing. |
| Keep each shard's whole report | A visited set that changed after its scan would go unnoticed, although the next epoch inserts into it again. |
| **Keep each shard's digest, and scan again** | Chosen. The scan only hashes keys. The digest is reused only if the scan has the same count and checksum as before. |

The first version kept the result of any scan that returned. But a stopped canonicalizer returns wrong orbit sizes, and a stop in the last batch
was noticed only by the round. That would have kept a wrong digest. `the_digest_of_a_stopped_scan_is_not_kept` covers it.

The digests are in memory, so a restarted worker computes its own again. A search on sets counts its findings across shards, and still repeats its audit.
