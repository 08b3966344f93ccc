# An unused `DOMAIN` hid its error

Found by a model-run review of the lazy values of the evaluator.

**Symptom.** `Assert(TRUE, DOMAIN x)` did not fail once `x` became an integer, after 4,000 states. TLC reports the error. That run
was refused as outgrowing 64 layouts.

**Cause.** Once a tree reads by projections, `DOMAIN` is lazy and reads nothing until it is used.

**Fix.** It is forced wherever its value may stay unused: in a message, an item, an assignment, an element and an operand of a
symbolic set. A test at every `DOMAIN` was not tried, because it would put the whole slot into the key of a handler's table.

**Test.** `regressions::an_unused_domain_of_another_kind_of_value_is_an_error`.

**Cost.** One test per such value, and a read of the domain in those positions.
