# Kill changes schedule of walks

- **Found by:** An independent, model-run test of the fix of [hidden-violation-ends-verified](hidden-violation-ends-verified.md).
- **Symptom:** Under a `VIEW`, the loss of a worker changed the schedule of a finished search from 119 to 139 steps.
- **Cause:** The other members adopted the schedule that was announced before its shrinking had ended, and stopped their walks.
- **Fix:** Only timed walks stop then. A new member 0 repeats the required ones, and their shrinking.
- **Test:** `view_walks::the_schedule_of_a_hidden_violation_survives_the_loss_of_a_worker`. It shows the bug only if the worker is lost before it has shrunk the walk.
- **Cost:** That repetition.
