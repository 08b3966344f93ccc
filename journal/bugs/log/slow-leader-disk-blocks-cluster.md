# A leader with a very slow disk stayed

Case `slow-leader-disk-blocks-cluster`, found by an independent, model-run test of the log's fixes.

**Symptom.** With 1.6 s for each fsync of the leader, every small check took 16 s or more.

**Cause.** A leader stepped down only if one disk task took about 5 s.

**Fix.** It also steps down if its last two appends each took over a failure timeout, and a majority of the voters
answered four times as fast. Equally slow disks cause no election.

**Test.** `simulation::slow_disks::a_leader_whose_disk_is_much_slower_than_those_of_its_followers_is_replaced`.

**Cost.** The leader records one duration for each request with entries.
