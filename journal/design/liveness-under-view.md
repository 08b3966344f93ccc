# Liveness under a `VIEW`

## Problem

A cycle of views need not be a cycle of states, so liveness took a second search without the view. That never ends if only the view makes the model finite, as in two
public specifications with growing logs or vector clocks. TLC checks the graph of the views, and trusts the declaration.

| Option | Result |
|---|---|
| Keep the hidden variables constant | Unsound: under `WF_vars(Next)`, a step that changes only a hidden variable can repeat forever, and would become stuttering. |
| Stop the second search at a bound, with a doubt | It ends, but `tlc` allows `view`, and would pass a property that nothing has checked. |
| Liveness on keys in the engine | The engine stores no representative of an earlier level, and a step between two states of one view has no edge there. |
| A second fair-cycle algorithm in the interpreter | A second copy of the hardest logic |
| **Rewrite the specification so that its states are finite, and its cycles those of the views** | Chosen. The engine, the cluster and the confirmation by the interpreter are unchanged. |

## Decision

The interpreter finds the first state of each view, its representative. The rewritten model has one more action, from any other state to its representative, and an action constraint that allows
such a state no other step. Its states are the representatives and their successors. Each step of TLC's graph is one step of the specification, with its real successor, and then possibly that action.

- A guard on `Next` instead of the constraint would disable the fair actions in every second state, and make weak fairness vacuous.
- The new step counts as stuttering for the actions of properties. Otherwise it would satisfy `[]<><<n' < n>>_n` for a counter that only grows. A test has that case.
- Views and states are compared as texts, because values of different kinds cannot be.

If the view holds, a state and its representative have the same behaviours, so both verdicts are right. That assumption is the doubt `view`. A counterexample without the new step is a behaviour whatever the view is, and has a schedule.

The search without the view is better where it ends, since it leaves no doubt. It is used if the view is proved and the inferred types of the hidden variables are finite, or if the bounded search that settles doubts reaches every state.

## Cost

A finite model of more than 262,144 states that meets neither condition now has the doubt, and needs `--view off` for a plain verdict. The representatives are found on one thread, at each compilation.
