# Live page viewers wait in turn

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** With four viewers and no quorum, the live page showed old figures for 17 s, and then blamed its own server.
- **Cause:** One thread served all requests, and each waited for its own timeouts. A report that derived a long trace also
  held that thread, and so `/metrics`.
- **Fix:** Requests share an outage that was found after they arrived. Reports are rendered on a second thread, without the
  lock.
- **Not fixed:** A signal or a deadline does not end the derivation of a trace.
- **Test:** `dashboard::viewers_of_an_unavailable_cluster_do_not_wait_for_each_other`. The second thread has no test.
- **Cost:** One thread.
