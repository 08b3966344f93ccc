# Rolling upgrades, reuse and stored deadlines

## Problem

A nightly job needed someone to watch it. A deadline died with its client, a repeated suite computed everything again, and an upgrade stopped all nodes.

## Two builds in one cluster

Nodes of different builds refused each other for two reasons: a build must not trust what another has computed, and postcard messages have no room for a changed type.
The first concerns only the search, and the log already discarded the ledger of another build. So the log now accepts another build, and the scheduler and the exchange still do not.

A follower decodes each entry and stores it again. One that lacks a field would drop it from a saved result, in silence, and might later lead.

| Guard | Problem |
|---|---|
| A version number that developers raise | The log contains types of five crates. Sooner or later someone adds a field and forgets. |
| A test that fails when a traced schema changes | The specification and the result have hand-written deserializers, which tracing cannot enter |
| Store results as opaque JSON | The right long-term design, since a new field would then roll too. But the log reads results: for restarts, early violations and summaries. |
| **A hash of the text of every definition that the log's messages reach** | Chosen. The build script follows names from five roots, so a name that two crates share can only make it stricter. `LOG_REVISION` covers a change of meaning. |

The cost is that a release which adds a field to the result does not roll. It says so by its `log schema`, and its nodes refuse the old ones as before.

A search restarts whenever the leader's build changes. `cluster pause` avoids that: runs that have started finish, and the others stay in the log, hidden from the scheduler.
Readiness is the member's own knowledge that it is confirmed and hears a leader. The leader's status can still show a member as a voter just after it has stopped.

## Reuse

The key is a hash of the whole specification as JSON, less its paths and resource limits, so a field that is added later is in it without anyone's care. The table of submission keys indexes it.
The lookup is a read, and two clients that miss at once create two runs. Making it part of the submission would have made the log's replay depend on the build.
A client never cancels a run that it has only attached to, and starts its own if that one ends without a verdict.

## Deadlines

The leader cancels an overdue run, as a client would, and the reader tells the two apart by the time of the end. So the log needs no new command. A client stores its deadline plus 2 s, and ends the run itself while it lives.
