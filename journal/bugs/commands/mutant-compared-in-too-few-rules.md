# A mutant was compared in too few rules

`Fill` used `Ready`, and `Reset` used `~Ready`. A mutant of `Ready` that changed only `Reset` was called equivalent, and the gate passed.

The rules of a mutant were those through which the mutator had reached it, and it does not enter negations, conditions or operands. They are now all rules that can evaluate the edited text.

Test: `a_mutant_is_compared_in_the_rules_that_negate_its_definition`.
