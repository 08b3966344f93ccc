# Fair actions and action constraints on sets

## The problem

Sets know a step only as the firing of a rule. A fair action that was no disjunct of `Next`, such as `WF_vars(SendBatch(w, {u}))` or `SF_vars(\E m \in msgs : HandleAck(m) /\ outbox' # outbox)`, is a predicate
on pairs of states, so the search stayed flat. So did one with an `ACTION_CONSTRAINT`. A notebook specification with 128 million states needed an estimated 3,500 s before its liveness check began.

## Fair actions

Only the last option was built.

| Option | Outcome |
|---|---|
| Split each rule by the value of the action on its steps | Exact for any action, but every tree would read the guards of every fair action |
| Split only the rules that have the action's definition | Another rule can take the same step. Missing it loses fair cycles, which is a wrong "verified" |
| Intersect the terms of the action with those of all rules | Quadratic in the alternatives, in every preimage |
| **Give the action rules of its own, and show that they add no edge** | Chosen |

The *fair rules* generate exactly the steps of `<<A>>_v`, so they tell where it is enabled and taken. They must not add a step. That holds by form if `A` adds conjuncts to actions of `Next`. Otherwise each step tests the rules that
have one of its definitions, and fails unless one takes it. The test is only sufficient, so a failure decides nothing: samples that show one name the line, and a search that meets one starts again state by state.
The same happens if `A` does not assign every variable. Firings of fair rules are no transitions.

TLC evaluates `A` on every step, which fails if `x' = e` compares values of different kinds. For an action with a guard after an assignment, a test of that was part of every rule's tree. It is now omitted
where the [inferred types](hidden-errors.md) show that all values of each variable are comparable, in the flat search too. A subscript without all variables needs that proof.

## Action constraints

Each rule `R` becomes `R /\ C`, and an *excluded rule* `R /\ ~C`, whose successors are only checked against the invariants, like those beyond a state constraint. TLC evaluates `C` only within the state constraints. So an error in `C`
counts as false in the first rule, and fails the second. The search starts again state by state unless the interpreter confirms that failure. A hidden flag variable would have needed no change in the sets, but one in every state and digest.

## A failing step

The search for a closed layout gave up at a step that fails, so no violation of an action property could be found on sets. It now goes on. Of 120 random specifications, 45 had no layout for that reason, and 2 still have none.

## Results

Seconds of processor time on one thread of a loaded machine, development build, single runs:

| Workload | Before | After |
|---|--:|--:|
| Batched outbox, liveness, 15 million states | Unfinished after 40 on 4 threads | 2.1 |
| Notebook, liveness, 128 million states | 3,500, estimated | 5.1 |

## Tests

`random_spaces::fair_actions_and_action_constraints_give_one_result_in_both_spaces` compares verdicts, counts, digests, coverage and lassos, and every state of those searches is compared with the interpreter, including its
enabled and taken conditions. Of 60 specifications, 8 are verified on sets, 14 have a lasso, 14 have an action constraint, and 12 name a fair action. Two planted bugs failed it: no test of inclusion, and excluded steps that are kept.
