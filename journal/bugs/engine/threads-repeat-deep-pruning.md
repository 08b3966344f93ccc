# Many threads repeated a deep liveness check

A fairness check of a million states on a long counter took 280 s of CPU time on 2 workers of 16 threads, and 10 s on 2 of 2.

The tasks of the [pruning](../../design/liveness-pruning.md) share only the facts of decided states. On a chain, the task of thread *k* reaches the states of the *k* - 1 tasks before it, none of which is decided yet, and expands them all. On one worker
of 16 threads that made 3.4 expansions a state. With two workers each task also has the other's states, so the last one can exceed its 65,536 undecided states. That abandons the pass, and stored edges need rounds for every cycle that crosses workers.

A task that has expanded a quarter more states than it owns, or has used half of its memory, now waits once for the tasks that are at least two levels deeper. Tasks are taken in order of depth, so those have started, and the deepest never waits.
Afterwards it adopts their facts. Facts are a function of the state, so waiting changes no result.

| Option | Judgement |
|---|---|
| Wait before a task starts | It would serialize a deep graph in which most states are decided without edges |
| Wait for all earlier tasks once a subgraph is large | It would serialize a wide graph with components of a few hundred states, of which a batch opens 128 |
| **Wait after growth, and only for deeper levels** | Chosen |

`many_threads_repeat_little_work_on_a_deep_graph` counts the expansions of 16 threads on two members. The run of 280 s was not repeated on 32 cores, so the abandoned pass is inferred from the code.
