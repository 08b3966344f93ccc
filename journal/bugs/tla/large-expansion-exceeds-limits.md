# Large expansion exceeds limits

- **Found by:** The project's own test of a finite violation behind a large level.
- **Symptom:** A TLA+ state of 1 KB with 40,000 successors took 12 s and 646 MiB under a deadline of 6 s and a limit of 500 MiB. It also exceeded
  limits of 200 and 300 MiB.
- **Cause:** The comparison with the interpreter expanded the state again, and decoded every successor before it tested its time limit. The buffers of
  one expansion, about 50 MB each, grew without a test of the memory limit.
- **Fix:** The comparison tests its time limit for each successor, and skips a state whose successors take over 4 MiB. Each buffer announces its growth
  to the pool, and does not grow in a stopped run.
- **What the skip hides:** By reading, it covers the whole chunk of that state, also in a small run. The comparison only reads, so the skip changes no state, count or
  verdict of a correct compiler, and every violation is still replayed. Like the limit of 0.5 s, it gives up a second opinion on those states.
- **Test:** `workers::the_successors_of_one_state_cannot_take_a_worker_past_its_memory_limit`.
- **Cost:** One comparison of lengths per rule that is evaluated without a table, and three per batch.
