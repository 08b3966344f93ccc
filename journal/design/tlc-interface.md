# TLC's interface

## Problem

Of 61 sampled repositories that call TLC, 35 search its output, and about 8 test its exit code. The VS Code extension's only hook is the directory of `java`.
So equal answers did not let any script or editor switch.

## Decision

`tlc` is a client like `check`: it builds the same run, and formats the saved result. Nothing in the engine or on a node knows of it, so it works on a cluster, and cannot change a verdict.
The texts were taken from TLC's output on small modules.

| Need | Options | Choice |
|---|---|---|
| `-continue` | Let the engine collect violations; or search again without the violated property | The second. It needs no new kind of result in the ledger, and costs one partial search per violated property. It reports one state per property, not all. |
| Its exit code | TLC's 0, with "No error has been found" after the errors; or that of the first violation | The second, because a run with a violation never exits with 0. |
| `-dump` | Export the shards; or enumerate again with the interpreter | The second. Sets store no edges, and graphs that people draw are small. It is slow for a large model. |
| Distinct states per action | Count them in the engine; enumerate again; or print a bound | They depend on the order of the search, which the engine does not keep. Small models are enumerated again, and the others get a bound that is named as one. Whether an action never fired is exact in both. |
| The kind of a refusal | Add kinds to the stored error; or load the sources again after a failure | The second, which changes no stored format and costs nothing in a run that succeeds. |
| Archives on the class path | Read modules from the archive; or extract them | They are extracted into a directory with a stable name, beside a link to the archive. The searches for modules and for Java operators then need no second form. |
| `stopAfter` | Exit with 255; or with 0 | 0, since the script asked for a time bound, but without the message of success. |

## Wrong guess

That a false assumption and an empty initial predicate are found when the input is validated. They are found when the run compiles the model, so they first had exit code 255.

## Comparison

Of the 232 rows of the corpus that TLC finishes in 7 s, 226 have its exit code (any failure for an `error` row) and trace length or, if verified, its distinct states and depth. Three are refused features, and three lacked a module,
because the community modules were not on the path. 26 of the verified rows have fewer generated states.

## Public scripts

Each ran with the stand-in for `java` first in `PATH`, without its downloads. For a workflow, the commands of its steps were run.

| Repository | Commit | Command | Outcome |
|---|---|---|---|
| PavanManchikatla/Hydra | 2f52bd8b | The six steps with `java` of the job `smoke` in `tlc.yml` | Pass |
| proteanhq/protean | 1b3f4aaf | `specs/check.sh` | Passes: 22 checks, and 4 that need the library are skipped. Four failed first, because they search for the earlier text `Temporal properties were violated`, so both texts are printed now. |
| hardbyte/awa | 440f3ede | `correctness/run-tlc-suite.sh`, with `java` for its container | Passes, with 215 checks. One failed first, because it searches for TLC's `is equal to FALSE`. |
| etcd-io/raft | b34225cd | `tla/validate.sh` on `example.ndjson`, and on a copy with another term in line 855 | `PASS`, and `FAIL` |
| lemmy/BlockingQueue | 3be640c8 | The step `Run TLC`, with `-tool -coverage` | Passes |
| tlaplus-workshops/ewd998 | 36880a06 | The same | Passes |
| lbinria/TwoPhase | 5442b7be | `tla_trace_validation.py`, with and without `-dfs` | Accepts four valid logs and rejects one invalid one. `BUG-16RM.EA` is unfinished after 60 s. |
| microsoft/CCF | 7b64e99a | `tlc.py` and `tlc_debug.sh` in the three jobs for `consistency` that check, seek counterexamples and simulate | Nine commands pass. The search of the tenth finds its violation in 77 s, and TLC's in 31 s, because this one finishes the level. |
| microsoft/CCF | 7b64e99a | `tlc.py` for `consensus` | `MCabs` is unfinished after 150 s, where TLC takes 50 s: each action enumerates 64,000 functions. `SIMccfraft` is refused for `_PERIODIC`. |
| tlaplus/Examples | edebd2a4 | `translate_pluscal.py` | Passes, on 33 modules |
| tlaplus/Examples | edebd2a4 | `parse_modules.py` | Fails on 4 of 430 modules: two need Apalache's archive, and two pass an action to an operator with `\EE`. `check_small_models.py` was not run; it compares the generated states, which can be fewer here. |
| heidihoward/pbft-tlaplus | b051d12f | `-simulate MCpbft.tla` | Refused: its steps are random. |
