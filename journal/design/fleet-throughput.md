# Throughput on a fleet

## The question

On one machine, workers share a loopback, a disk and a processor model. That leaves two things that only more machines can show:

1. Whether the cost of a state on one core holds with 128 members, whose successors cross a real network. That decides whether 600 cores can check 1e11 states in 30 minutes.
2. Which phases have long tails now that the walks are shared and the audit is folded into the search.

The smallest cluster that answers them is the one of the earlier measurement: 128 one-core workers with 4 GiB each, and 3 coordinators.
Turnover on the fleet is to be measured only once every local fault meets its target, and [one does not](cost-of-recovery.md).
