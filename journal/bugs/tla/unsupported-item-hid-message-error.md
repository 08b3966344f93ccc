# An unsupported item of a message hid an error in another

`PrintT(<<TLCGet("level"), Head(q)>>)` was verified with an empty `q`; TLC reports the error. A level that only messages read is not part of the state, so it counts as unsupported, and that abandoned the whole message.

Both evaluators now check the other items of a tuple, record, set or concatenation. Making the level a variable was rejected: a debugging line would then add a `VIEW` to the search.
What depends on the unsupported value itself, such as a branch that it selects, is still not evaluated. `docs/tla.md` states that.

Test: `a_value_of_the_search_in_a_message_hides_no_error_of_another_item`.
