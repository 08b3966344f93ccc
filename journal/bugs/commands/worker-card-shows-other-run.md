# Worker card shows other run

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** A worker's card on the live page showed another run's count.
- **Cause:** The count was that of the oldest run in the last heartbeat, which the worker may have left.
- **Fix:** It is taken from the run that the card names.
- **Test:** `scheduler::a_worker_does_not_show_the_states_of_a_run_that_it_has_left`.
- **Cost:** None.
