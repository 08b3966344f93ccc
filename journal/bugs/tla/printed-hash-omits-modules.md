# The printed hashes omitted the imported modules

A verified and a violating run of `MC.tla` printed the same hashes, because the edit was in an extended module. Only `model_hash` in the JSON differed.

`source_hashes` now lists every file, and the text has one more hash of all files, overrides and environment variables. That one is derived from
`model_hash` when a result is shown, so results of earlier versions get it too. The test is `the_printed_hashes_cover_every_module_and_override`.
