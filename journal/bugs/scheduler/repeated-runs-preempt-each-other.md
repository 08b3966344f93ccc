# Repeated runs preempt each other

- **Found by:** An independent, model-run test of the fixes of the scheduler.
- **Symptom:** Beside a long run, five repeated runs took the precedence from each other every 2 s, and none finished.
- **Cause:** The long run justified each preemption, but the previous preempting run lost its worker.
- **Fix:** That run keeps its precedence until it has computed four times as long as the next.
- **Test:** `repeated_runs_beside_a_long_run_do_not_preempt_each_other` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** None.
