# An update of the cluster file changed its owner and mode

Case `cluster-file-loses-owner`, found by an independent, model-run test of durability.

**Symptom.** After `cluster add` as root, the service could not read its cluster file.

**Cause.** The file was replaced by a new one with mode 600.

**Fix.** The new file gets the mode, the group and the owner of the old one. It also keeps its comments, and a symbolic link stays
one.

**Failed attempt.** The first version resolved every path to an absolute one. That needs access to all parent directories, which the
user of a service may lack.

**Test.** `cluster_file::an_update_keeps_the_comments_the_mode_and_a_link`.

**Cost.** None.
