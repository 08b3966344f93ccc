# Registers and random operators in messages were skipped

`PrintT(TLCSet(1, Head(q)))` with an empty `q`, or `PrintT(RandomElement({}))`, was verified. A random value that a message stored in a register raised no doubt.

This is the third defect from one cause: the search for such operators did not enter messages. The review found that the exemption is needed only for the counts of `TLCGet`, which a debugging line shows and which would otherwise force a sequential search.
Every other register or random operator now counts wherever it stands.

Test: `a_register_or_a_random_operator_in_a_message_is_evaluated`.
