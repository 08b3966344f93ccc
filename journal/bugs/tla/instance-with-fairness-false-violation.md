# Instance with fairness false violation

- **Found by:** an independent, model-run comparison with TLC.
- **Symptom:** A false violation under `INSTANCE ... WITH wire <- wire`, for fairness on an action of the root module.
- **Cause:** Under `ENABLED`, the instance's `wire'` was another variable than the root's, which the action assigned.
- **Fix:** As in TLC, variables with one name are one variable there. A substitution of a variable for itself creates no mapping.
- **Test:** `tla_conformance`, with the recorded answers in `instances.txt`.
- **Cost:** None.
