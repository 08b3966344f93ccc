# An image of the only voter blocked every election

Found from a lead of an independent, model-run test of the log's fixes, by enumerating old disks in the log simulation.

**Symptom.** With `--voters coordinators` and one coordinator, no leader emerged if that node returned with its log and cluster file from between two
restores, and a node had been added since.

**Cause.** The workers asked it to replace its log. It took their generation for one that its own restore had discarded, and ignored them.

**Fix.** Every request carries [the time of its sender's last restore](old-disk-between-two-restores.md), and a node discards no generation of a later one.

**Test.** `simulation::restores::a_worker_leads_if_the_only_voter_is_an_image_from_between_two_restores`. Of 96 combinations of voters, size, image, addition,
cluster file and power loss, the 6 of this kind failed before, and none does now.

**Cost.** Up to 6 bytes in each frame.
