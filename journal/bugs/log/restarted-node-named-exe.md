# A node that restarted itself was named `exe`

- **Found by:** An independent, model-run test of the operator's tools.
- **Symptom:** After its binary was replaced and it renamed its log, `ps` listed the node as `exe`.
- **Cause:** The kernel takes the name from the path `/proc/self/exe`.
- **Fix:** A process with that name takes the name of its first argument.
- **Test:** `builds::a_process_that_starts_through_an_exe_link_has_the_name_of_its_program`.
- **Cost:** None.
