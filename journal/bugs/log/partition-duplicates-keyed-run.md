# A short partition gave one key two runs

Case `partition-duplicates-keyed-run`, found by an independent, model-run test of imports.

**Symptom.** A partitioned leader received `submit --key`, and the client repeated it on the next leader. After `cluster add`, the first leader renamed its log, and its submission was imported.

**Cause.** Imports compared request ids, which differ between two commands with one key.

**Fix.** An unfinished run is not imported if the cluster has a run with its key, model and options.

**Test.** `store::imports::tests::a_repeated_submission_is_not_imported`, which failed before the fix.

**Cost.** If a diverged cluster confirmed that submission, its handle selects no run. Its key does.
