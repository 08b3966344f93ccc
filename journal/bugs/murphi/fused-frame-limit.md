# Fused guards added up their stack frames

- **Found by:** An independent, model-run test of the Murphi front end.
- **Symptom:** A valid model with 1,056 guards that each have an array of locals was an internal error.
- **Cause:** Each condition of a fused routine got its own stack slots, also for its copy of the state, its covers and its budget.
- **Fix:** A routine has one slot of each kind, of the greatest size that a condition needs.
- **Test:** `resource_limits::fused_conditions_share_one_stack_frame`.
- **Cost:** None.
