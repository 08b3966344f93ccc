# A wiped cluster without coordinators never formed

Found by an independent, model-run test of the operator's tools.

**Symptom.** After the removal of all coordinators and the loss of every disk, the workers waited for ever.

**Cause.** Only a coordinator started a formation.

**Fix.** Workers that may vote do so if the cluster file has no coordinator left.

**Test.** `simulation::restores::wiped_workers_form_a_cluster_whose_coordinators_were_all_removed`.

**Cost.** None.
