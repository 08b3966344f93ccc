# Third holds every worker

- **Found by:** The project's own journal and notes.
- **Symptom:** With 3 coordinators and 1 worker, no run ended while the worker was down.
- **Cause:** A coordinator never searched.
- **Fix:** Where the workers are at most a third of the nodes, coordinators ask for a session. The leader accepts it after 60
  s without any worker, and closes it once a worker has been back for 10 s.
- **Not chosen:** Coordinators that search in every cluster: the loss of hundreds of workers would move their runs to three
  small machines.
- **Test:** `a_coordinator_searches_only_while_every_worker_is_down` in `crates/protocol/tests/scheduler.rs`.
- **Cost:** In such a cluster each coordinator connects to the leader every 4 s.
