# The stand-in for `pcal.trans` omitted `Termination`

Found by an independent test that ran a script with both tools.

**Symptom.** With `PlusCal options (termination)` and an endless loop, the written configuration had no property, so `tlc` passed.

**Cause.** Only `-termination` on the command line counted. An existing configuration also passed with the word in a comment.

**Fix.** The option in the module counts too, and an existing configuration is parsed.

**Test.** `the_option_termination_in_a_module_reaches_the_configuration`.
