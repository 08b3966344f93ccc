# Two tests of walks depended on the speed of the machine

Both failed at a load of 150 on 32 cores.

- `an_announced_violation_outlives_its_worker_and_its_leader` expected the shrunk schedule of 201 states, and got 976. Shrinking took over 250 ms, so the schedule so far was announced, and the log keeps the first.
  That is the documented behaviour. Two other tests had the same assumption.
- `the_deadline_of_a_search_on_a_cluster_saves_the_violation_of_its_walks` had only 6,188 states after its 15 s, and the quota of the walks follows the states.

A test can now hold either timer with a file, like a breakpoint. The deadline is released once the leader has the violation. No assertion or limit has changed.
