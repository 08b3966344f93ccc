# Long runs on a fleet

## The question

On one machine, eight workers share a loopback and a disk, and a loss is an eighth of the run. That leaves three things that only more machines can show:

1. Whether the cost of a state on one core holds with 128 members, whose successors cross a real network.
2. Whether a loss stays short when every epoch change involves 128 members, at any age of the run. Version 0.3.0 stuck at 26% here.
3. Which phases have long tails now that the walks are shared and the audit is folded into the search.

The smallest cluster that answers them is the one of the earlier measurement: 128 one-core workers with 4 GiB each, and 3 coordinators.
