# A message that computes with `TLCGet("level")` hid an error

Found by varying a case of an independent test.

**Symptom.** `PrintT(1 \div (3 - TLCGet("level")))` was verified although the search reaches level 3.

**Cause.** A level that only messages use gets no variable, since that would cost the search its sets and its liveness. So the item that has it is not evaluated.

**Fix.** A message that does more than show the level declares the variable.

**Test.** `a_count_in_a_message_hides_no_error`.
