# Case setup does not catch up

- **Found by:** One run of all cases, four at a time on one loopback interface.
- **Symptom:** The set-up of [-partition-no-election](../log/partial-partition-no-election.md) failed once: its nodes did not catch up within 40 s.
- **Cause:** Not confirmed. Parallel cases choose their ports at random from one range, before their nodes bind them.
- **Attempt:** With a network namespace for each, the case passed 24 of 24 times, eight at once on a loaded machine.
