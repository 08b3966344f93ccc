# The test of a worker with two million states missed its precondition

Case `two-million-states-test`, found by a run of the tests on a loaded machine.

**Symptom.** `killing_a_worker_that_holds_two_million_unexpanded_states_changes_nothing` found, before its fault, that the worker
held 39% of the states, and so only 1.9 million unexpanded ones.

**Cause.** By reading, the test was wrong. It pauses that worker for three quarters of the time, and the balancer rightly gives a
slow worker less.

**Fix.** The run sets `ignore_speeds`. The model, the fault and the assertions are unchanged.

**Test.** The same.

**Cost.** None.
