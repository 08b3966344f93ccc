# Small client defects

An independent, model-run test of the commands found these. The tests are in `validated_values` and `output_files`.

| Symptom | Cause and fix | Test |
|---|---|---|
| `--const Bug=True` was a TLA+ model value, and the run was verified. | Only `true` and `TRUE` were Booleans. Now any case is. | `a_boolean_constant_may_have_any_case` |
| `--schedule-out /dev/stdout` truncated a redirected log. | The descriptor's file was opened again with `O_TRUNC`. It is now appended to. | `an_output_to_a_file_descriptor_*` |
| `validate` rejected a correct value for the parameter of `Put(x')`. | A step's label has the argument's source text. Such a line is now invalid, with the reason, instead of rejected. | `an_action_may_have_only_named_disjuncts_*` |
| `validate` did not know an action that has only named disjuncts. | Only actions with steps of their own had names. The outline now lists the others. | The same |
| A failed `--schedule-out` prevented the other files. | The first error ended the writing. | `a_failed_output_does_not_prevent_the_others` |
| A data directory that is read-only or a file gave exit code 4. | The error had no class. It now gives 2. Reading a log needs its lock, so copy a read-only one. | `a_data_directory_that_cannot_be_written_is_invalid` |
| `validate` accepts a step outside a TLA+ constraint. | Intended, and now documented: a constraint bounds the search, not the system. | |
