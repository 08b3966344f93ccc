# `runs` listed a started run as queued

Case `started-run-listed-as-queued`, found by the project's audit.

**Symptom.** Run 1 was queued without a position while run 2 had ended.

**Cause.** A leader whose lease has expired still starts runs, but its log refuses their `StartEpoch`. Each run repeated that
proposal after 2 s, so later runs overtook it. The listing took the phase from the log alone.

**Fix.** Refused starts are proposed again before any later proposal. A run that has workers is listed as running, also before the
log holds its start.

**Test.** `api::tests::a_run_with_workers_is_running_before_the_log_holds_its_start`.

**Cost.** None.
