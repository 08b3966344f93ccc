# An error in a fair action depended on a thread's earlier states

Case `mixed-kinds-depend-on-history`, suspected by an independent, model-run reading of the code.

**Symptom.** With a `CONSTRAINT`, one expander reported no error in a state, and reported one after it had met a value of another
kind elsewhere.

**Cause.** Once any dictionary of a thread had mixed kinds, the fair actions were evaluated on the steps of every state with a
pruned successor.

**Fix.** The pruned successors are compared like the others, so the decision depends on the state alone.

**Test.** `regressions::an_error_in_a_fair_action_does_not_depend_on_earlier_states`.

**Cost.** The pruned successors of a batch stay in memory until its end.
