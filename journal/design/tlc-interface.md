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
