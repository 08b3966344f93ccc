# Local log lock ignores stop

- **Found by:** An independent, model-run test of the commands.
- **Symptom:** While a suspended command held `runs.lock`, `check` ignored its deadline and SIGTERM.
- **Cause:** It blocked in the system call that takes the lock.
- **Fix:** It polls the lock, and a stopped command gives up after 3 s.
- **Test:** `suite::a_deadline_ends_the_wait_for_the_lock_of_the_local_log`.
- **Cost:** A contended lock is noticed up to 5 ms later.
