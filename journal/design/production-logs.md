# Production logs

## Problem

`validate` rejected four kinds of correct log: two spaces interleaved, a start after a rotation, one clock three lines early, and a UUID instead of `u1`.
A fifth, a batch from a backlog of 23 rows, was undecided, because `SUBSET outbox` was enumerated although the line named the rows.

## Decisions

| Log | Options | Choice |
|---|---|---|
| Spaces | One monitor for each, while streaming; read and divide | The second. The streaming path speculates on chunks and aborts them by the interpreter's one token, so it cannot run twice at a time. Divided spaces run in parallel instead. |
| Clocks | Sort by time; a set of states for every cut of the streams; depth-first over the cuts | Depth-first, earliest line first. Sorting is the rejected case, and all cuts cost the product of the lines within the skew even where the clocks are right. A rejection backs out through the whole log, so `--max-states` bounds the nodes for each number of lines. |
| Identifiers | Set the constant to the logged strings; rename them to the model's values | Renaming, for each space. The first would give every space the identifiers of all, and Murphi has no strings. An asymmetric model can reject a correct log, but never accepts a wrong one. |
| Mid-run | Any state that fits the first lines; the reachable states; a snapshot | The last two. Nothing bounds the first. A snapshot is read by the predictor of the parallel path, which learns from 8 random walks which arrays are sets. It must then match its line. |
| Large sets | Convert the JSON by the type of the set's expression; try a few readings | Eight readings, for sets or sequences at three levels, each tested for membership. If none is a member, the set is enumerated as before, unless the reading cannot be wrong: scalars of the one kind that the base of a `SUBSET` has. |

## Measured

400,000 lines of a small TLA+ model, with a development build on a loaded machine, once each:

| Log | Processor seconds | Memory, MB |
|---|---|---|
| Plain | 4.8 | 88 |
| 200 spaces | 6.2 | 324 |
| Two files, of which one is three lines early | 4.6 | 1,229 |
| UUIDs | 5.5 | 1,085 |
| A snapshot first | 4.8 | 79 |

A behaviour is parsed whole before it is searched, which takes 3 KB a line. Parsing by windows would bound that. Lines with whole states lose the parallel speculation on the new path; that was not measured.
