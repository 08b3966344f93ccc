# Announced violation ends verified

- **Found by:** The project's own journal and notes.
- **Symptom:** A violation that was announced and logged ended as a saved "verified" after a restart of the cluster.
- **Cause:** Restarted workers did not get the announcement, and the log used it only for runs without a result.
- **Fix:** The search finds a violation whenever walks beside it do: see [pause-changes-view-verdict](pause-changes-view-verdict.md).
  Another build may have announced more, so a run with a logged announcement also never reads as verified. Walks beside a search now announce
  a violation whose shrinking is slow, as a simulation does.
- **Test:** `log::run::tests::a_logged_violation_replaces_the_verdict_verified` and `view_walks`.
- **Cost:** None.
