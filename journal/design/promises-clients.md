# Caveats and contradictions of the clients

| Item | Outcome |
|---|---|
| Caveat 10, contradiction 5: a missed cover has no schedule | Unchanged. It states that no path exists, and `docs/verdicts.md` says so. |
| Caveat 11, contradiction 2: a schedule of walks depends on timing | Unchanged, since a stopped run has no repeatable extent. Each such schedule replays deterministically. `docs/schedules.md` names the exception. |
| Caveat 11, contradiction 13: "stays possible" is confirmed on a sample | [Fixed](../bugs/commands/stays-possible-confirmed-by-sample.md). `replay` still uses compiled code for many states. |
| Caveat 12: old schedules and edited unnamed rules are undecided | Unchanged. The schedule lacks what would decide it. |
| Contradiction 1: a delay changes the verdict under a `VIEW` | [Fixed](../bugs/simulation/pause-changes-view-verdict.md) |
| Contradictions 3 and 7: a stopped check has the violation of a walk | Intended. `docs/verdicts.md` and `docs/commands.md` name it. |
| Contradiction 6: a simulation is incomplete and saved | Intended. The same pages name it. |
| Contradiction 14: a schedule has no `--library`, and `depth` is null | Intended: it holds no paths, and `docs/commands.md` says to repeat the option. `depth` needs `--search levels`. |
| Contradiction 15: the default of `--symmetry` | `docs/commands.md` names the default with `--por stubborn`. |
| `runs --json` prints an array | Unchanged, because scripts for released versions read it. It is documented, and `saved_runs` tests it. No release promised an object for `runs`: its help says "Print JSON". |
| An index outside an array in a log gives 1 | Intended, as for a value outside its range: the system has exceeded the model. `docs/validation.md` says so, and `validated_values::component_that_no_murphi_state_has_is_invalid` tests it. |
| A suite's deadline passes an expected violation that a `VIEW` hides from the search | The finished check now has that violation too, so the deadline no longer changes the entry's status. |
| Caveat 15: what the audit does not cover | A limit of one test tool, not of the product. `docs/audit.md` names the tests of each omitted promise. By reading, every write that a node or the local log acknowledges is an immediate commit, and `a_failed_fsync_keeps_the_commits_before_and_after_it` fails if such a commit does not wait for an fsync. |
