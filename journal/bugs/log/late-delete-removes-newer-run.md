# A delayed deletion removed a newer run

Case `late-delete-removes-newer-run`, found by an independent, model-run test of histories of requests.

**Symptom.** The first copy of a `delete --older-than` request arrived after the command had exited, and deleted a run that was
saved in between.

**Cause.** The leader evaluated the selection at each arrival. The other requests that change the log had the same flaw: `delete
ID` and `cancel ID` could be refused and later hit a new run with that id, a submission could create its run again after a
deletion had freed its key, and a change of the nodes could be refused and later succeed.

**Fix.** The client resolves a selection or a bare id to full handles by a read, and only those are in the request that changes
the log. Each submission has a random request id, whose response the log keeps for at least ten minutes; a node closes an idle
connection after two. A change of the nodes is not executed if it arrives after the time at which its client sends it again.

**Test.** The first three tests of `delayed_requests` record requests and deliver them again.

**Cost.** `delete` and `cancel ID` take one more round trip. The client protocol has version 4, and the log version 3.
