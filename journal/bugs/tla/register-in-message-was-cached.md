# A register write inside a message was evaluated once

`Report == PrintT(TLCSet(1, TLCGet(1) + 1))` counted as a constant, so its value was cached and the register stopped at 1. An invariant on the register was verified; TLC finds it violated.

The search for register operators skipped messages. That is right for deciding whether a search must be sequential, since a message alone cannot affect a verdict, and wrong for deciding whether a definition has an effect. The latter now enters messages.

Test: `a_constant_definition_writes_a_register_in_its_message_at_each_use`.
