# A tolerated cover hid a doubt

With `small_bounds_may_miss_covers`, a suite counted a run with a missed `_POSSIBLE` predicate as verified, although it had an unsettled doubt. Exit code 0.

A missed cover is stored as a violation, and a violation drops the doubts whose presence depends on timing. But this one ends a finished search. Its doubts are now kept, and the suite reports such a run as incomplete.
The checks that a violation skips (required walks, settling) precede `_POSSIBLE`, so they were not affected.

Test: `a_tolerated_cover_does_not_hide_a_doubt`.
