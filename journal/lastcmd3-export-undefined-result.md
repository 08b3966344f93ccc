# lastcmd3-export-undefined-result

- **Found by:** an independent, model-run test of the fixes.
- **Symptom:** Rumur reports a read of an undefined value for `alias k: make(); o: k.g`, where that field of the result is undefined, also if `o` is unused.
- **Cause:** For Rumur, a part of a function's result is a value and no variable. It reads it on entry, and refuses `isundefined` of it, so the guard
  of an exported `terminal` cannot test it either.
- **Not fixed:** The checking copy would have to store the result in a local variable; that was not attempted. The language page lists the unused alias as a difference.
- **Test:** `result_details::known_issue_exported_terminal_may_fail_on_an_undefined_result`, an expected failure.
