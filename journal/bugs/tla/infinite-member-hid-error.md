# An infinite member hid the error of another

`\E t \in {Nat, 1..(1 \div 0)} : x \in t` was expanded to a disjunction, which never evaluated the second member.

The literal is a constant, so its members are now evaluated while loading. With an error it is not expanded, and the run fails on it.

Test: `an_infinite_member_hides_no_error_of_another`.
