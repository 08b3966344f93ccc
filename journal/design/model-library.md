# The model library: small siblings beside a frozen outbox model

## Problem

A survey of outbox and lease bugs gave 11 kinds. The switches of `outbox.m` reach eight of them. It
has no cursor, one dispatch path, no cache, no clock, and no content in its derived documents.

## Extend `outbox.m`, or add siblings

`outbox.m` is also the benchmark, so its state space must not change. A mechanism behind a constant
would leave the counts alone but widen every state, and would change what the benchmark times. It
would also lengthen the file that a new user reads first. Each missing mechanism therefore has a
sibling model, with 950 to 18,998 states. The cost is that no model checks a cursor together with a
lease. Every defect of a sibling has a schedule of at most 8 steps, so fine steps find these bugs,
not large bounds.

## Covers

A cover inside a rule adds its inputs to the rule's read set, which could weaken partial-order
reduction. The four in the rules of `outbox.m` read only what their rules already read, and "full
delivery" is a property of states. Rumur's counts at `tiny`, and the property and length of every
defect there, are unchanged.

"Resend after crash" did not fit. Without history, the nearest condition is a send while
`crash_count > 0` and the update is delivered, and a crash before the first send satisfies that: a
witness that shows no resend across a crash. `dedup.m` has the history variable and the cover.

The covers are strict: `EDIT_LIMIT=0` fails the run, because no CAS conflict can occur. Excusing
such bounds would hide exactly the vacuous runs that covers exist to catch.

## A defect that the model masked

In the first `derived.m`, an edit and an update both added 1. With `WITHDRAW_DEPENDENTS=false`, a
total that counted a failed update then equalled the total with the conflicting edit, and the
shortest schedule needed two updates and 8 steps. An edit now adds more than all updates together,
and the schedule has one update and 7 steps.

## The tutorial's bug

Expiry once the row is deleted doubles an update in 14 steps. The obvious fix, to wait until no
message is in flight, still doubles it in 19: a stale lease holder has the row in memory. The
tutorial keeps both stages, because the second shows why a replay that passes is not a proof.
