# Small client remainders

An independent, model-run test of the fixes found these. Every release has both.

| Symptom | Outcome |
|---|---|
| `--const Mode=true` is a Boolean although the configuration has a model value `true`. | Intended: suite files and stored schedules spell Booleans so. The changelog had claimed otherwise, and `docs/tla.md` now states it. |
| With `3> file`, later writes to the descriptor overwrite an output to `/dev/fd/3`. | Open, and no fix was tried. The file is opened again, because duplicating an arbitrary descriptor needs `unsafe`. Test: `output_files::known_issue_later_output_follows_an_output_to_any_descriptor`. |
