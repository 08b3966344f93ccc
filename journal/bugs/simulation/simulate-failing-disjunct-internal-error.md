# Simulate failing disjunct internal error

- **Found by:** An independent, model-run test of the clients.
- **Symptom:** `simulate` exited with 4 if another disjunct of an action on its path failed.
- **Cause:** A walk fires one disjunct, but a replay preferred any failure of the action.
- **Fix:** A replay first follows successors, and takes the failures only if that does not reproduce the claim. That alone
  was not enough: a failure can keep the interpreter from reaching a later disjunct. So a shrunk TLA+ path also ends in its
  first state in which any rule fails.
- **Test:** `confirmation::walk_may_pass_a_state_in_which_another_disjunct_fails`.
- **Cost:** One expansion per state of a shrunk TLA+ path.
