# A numeric identifier matched another value

With `--bind u=Ids` and `Ids = {1, 2, 3}`, the logged parameter 3 became 1, and numbers in `state` stayed. So a log that marked row 1 for request 3 was accepted, and the correct one rejected.

Renaming every number would change counters. Numbers that all belong to the set now stay as they are. If other numbers are renamed to numbers, a log with either number elsewhere is refused.

Test: `a_numeric_identifier_is_never_confused_with_a_value_of_the_model`.
