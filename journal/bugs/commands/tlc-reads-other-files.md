# `tlc` read other files than TLC

Found by an independent test that ran both on one command line.

**Symptom.** With `H.tla` or `MC.cfg` both in the current directory and beside the module, `fleetcheck tlc` read the other one, and passed where TLC reports a violation.

**Cause.** It searched imports as `check` does, and always preferred the current directory for `-config`. TLC starts in the current directory if the path
of the module is relative, and in the module's if it is absolute. SANY always starts in the current directory.

**Fix.** The same order, which was observed on 12 command lines. A class with the name of a module in the current directory is the doubt `java-operator`.

**Test.** `a_file_in_two_directories_is_the_one_that_tlc_reads`.
