# A removed node never exited if few of its peers remained

Case `removed-node-runs-after-replacement`, found by an independent, model-run test of the log's fixes.

**Symptom.** A node that missed its removal polled for ever once another of its two peers had been replaced.

**Cause.** It needed refusals from more than a third of the nodes of its old cluster file.

**Fix.** It also exits if no node answers it in the 20 s after the first refusal.

**Test.** `log_recovery::a_node_that_missed_its_removal_exits_and_is_refused_without_a_leader`, again with a single
peer.

**Cost.** After the restore of a backup from before its removal, a node exits if it reaches only a node that missed the
restore for 20 s. It can be started again.

**Removed nodes that answer each other** kept running. An answer now says whether its sender is refused too, and then does not count:
`removed_nodes_that_answer_each_other_exit_after_one_refusal`.
