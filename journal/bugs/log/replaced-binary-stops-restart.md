# A node could not restart itself after its binary was replaced

Case `replaced-binary-stops-restart`, found by an independent, model-run test of the operator's tools.

**Symptom.** A node that renamed its log exited with 4 if a new binary had been installed meanwhile.

**Cause.** It executed the path of its deleted binary.

**Fix.** It then executes `/proc/self/exe`, which is also the build that the other nodes run.

**Test.** `log_recovery::a_node_whose_binary_was_replaced_restarts_after_renaming_its_log`.

**Cost.** None.
