# What a result holds, and where a local run is saved

## The problem

`report`, `diff`, `suite` and the replay hint all need more than counts. A result also travels
through the replicated log and the wire in postcard, and to scripts in JSON.

## One self-contained type

| Option | For | Against |
|---|---|---|
| Counts and a schedule only; reports replay the model again | Smallest log entry | A report needs the model text and a checker that still accepts it. A `--json` file kept by CI would give no report. |
| Counts, and the whole model text | `diff` could show a text diff | The model's text in every `--json` output |
| **Counts, the replayed trace, the source of the rules in it, and a hash per declaration** | `report` and `diff` are functions of results alone | `diff` names a changed rule but does not show the change. The trace grows with the schedule. |

The third was chosen on these arguments; the others were not built. The declaration hashes are over
tokens, so comments and layout don't count.

Postcard is not self-describing, so the types use no `flatten`, `untagged` or
`skip_serializing_if`. Absent values are therefore `null` in JSON. A test round-trips both formats.

## Mistakes that trying it showed

- An empty file was "Verified: 0 states". That is true, and would have let a truncated model pass a
  CI gate. A model without a state is now invalid. One that has rules, but no start state and no
  property, stays verified because a corpus model expects that; its headline says "vacuously".
- The first results listed only the `--const` overrides. The bounds of a verdict are all constants,
  so the result now has each with its value.
- After a safety violation, liveness was listed as checked although its phase never ran.
- `suite --junit suite.toml` and `report result.json --report result.json` overwrote their input, and
  an unwritable output or a damaged log showed only after the search. Both are now tested first.
- The replay commands for a result file named its run id, which in another log is another run.
- `--witness` first accepted a step that reached the `cover` statement and was then discarded by
  `assume`, while a plain run did not count that hit. [The language](language.md#reversed-decisions)
  has the fix.

## A fourth verdict for witnesses

The engine finds a witness as a violation. Reporting `violation` would give the same exit code for
"found" and "never hit", and `verified` would claim that every state was expanded. So `--witness`
has its own verdict, with exit code 0. It never appears without that option.

## Liveness violations before saving

The interpreter replays every step, and then searches from the last state for one that satisfies
the property. That search is as large as the part of the model that remains reachable, so it stops
at 10,000 states and the result says so; `replay` goes on to 5 million. For `SCAN_OUTBOX=false` at
`tiny` it ends after 34 states.

## Local runs

A run on one machine opens the log only to save its result, so several `check` commands can share a
data directory. Its segments are in a directory named by a hash of the model, constants, options
and checker version. The same command therefore resumes without a run id, and an edited model
cannot pick up stale segments. A file lock sends a second identical command to another directory,
and a later command prefers any of these directories to a new one.

Measured with the optimized development build, on a 32-core machine with a load average of 60 to 80:

| Command | Wall time |
|---|---|
| `check` of a 7-state model, saved | 0.01 s |
| `tiny`, default options, one thread | 0.13 to 0.14 s |
| `tiny`, default options, 32 threads | 0.19 to 0.25 s |
| `medium`, safety, no symmetry, one thread | 4.1 s |
| The same, resumed after an interrupt at 31 of 40 million states | 2.1 s |
