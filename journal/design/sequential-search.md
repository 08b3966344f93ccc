# A sequential search for `TLCGet` and `TLCSet`

## Problem

All 27 public trace-validation configurations of a sample were refused. They accept a log through a register, through `TLCSet("exit", TRUE)`, or by testing that TLC's queue is never empty.
Those values depend on the order of the search, and the engine has none within a level.

| Option | Result |
|---|---|
| Recognize the idioms, such as a maximum in a register, and merge them across threads | Each of four public specifications has another idiom, and one steers its steps by a register. A wrong match would be a wrong verdict. |
| Give the engine a sequential mode | Tables and trees assume that a step is a function of its state. |
| Search in the client, only for `tlc` | No saved result, and `check` would still refuse |
| **The compiled model is empty, and the member that concludes the run searches in the interpreter** | Chosen. The log, deadlines, reuse and clusters work unchanged. It has no progress and no checkpoint, and such searches are small. |

The choice is static, so a register in a branch that is never taken also selects it. Trying the engine first would lose its time whenever the register is reached late.

## TLC's order

For each successor TLC evaluates the constraints, inserts the state, tests the invariants if it is new, tests the action properties, and then queues it. The predicates of a temporal property are evaluated once all
successors are queued, on those and on the state itself. That is why an empty queue shows in `[](P => []Q)`. With this order, the counts of etcd's and another trace specification, of CCF's model and of `DieHardest` equal TLC's,
the last one even at its violation (11,566).

An independent test found three differences. TLC repeats the rest of an action for each true disjunct of a guard, which the interpreter now does here. It evaluates a `LET` definition at each use in an action, but once
in a predicate; a use on which that matters is refused. And a path through merged views is no behaviour, so it is no counterexample, and leaves a doubt.

`"exit"` is TLC's success, but leaves states unexplored, so it is a doubt.

## Depth first

Two of 61 sampled repositories replace TLC's queue by a stack, so that one matching path accepts a log. The property was ignored. A sequential search now takes the newest state,
which needs 58 states instead of 246 for one public log.

[Evaluation reuse](evaluation-reuse.md) has the speed of this search, and [liveness under a view](liveness-under-view.md) what was left of that feature.
