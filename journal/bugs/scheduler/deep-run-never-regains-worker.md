# A deep run did not regain a restarted worker

- **Found by:** An independent, model-run test of the ledger's pages.
- **Symptom:** Beyond level 32,768, a restarted worker stayed out of its run for up to 1,039 levels.
- **Cause:** An epoch counted as recovered once the log had a new ledger entry, which there happens once per page.
- **Fix:** It also counts once the search closes a level that neither the members' ledger nor the log had.
- **Test:** `reporter::tests::a_level_is_new_before_its_page_is_logged`.
- **Cost:** None.
