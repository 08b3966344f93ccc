# The report's layout, and where the live page keeps its history

## The report

At 390 px the report showed only old values, and the selected step was often behind the panel. There were
two causes. A change was a table row whose long field name pushed the arrow and the new value out of view, and the
panel was `sticky` over a timeline that scrolled with the page.

| Option | For | Against |
|---|---|---|
| Keep one scrolling page; add `scroll-margin` for the panel | Least change | The margin must equal a height that depends on the step. Lane headers cannot stick inside a container that scrolls sideways. Not built. |
| **Timeline and panel are cells of a grid as high as the screen, and scroll separately** | They cannot overlap; headers stick; `scrollIntoView` is enough | Nested scrolling on a phone |

With one column per actor, a step at 1,280 px took up to six lines, and the first screenshot held six steps.
A step now starts in its lane and is two lanes wide. Below 768 px, or with more than seven actors, there are no lanes.

The old tests read `textContent`, so they passed on text that nobody could see. The new ones ask
`elementFromPoint` for two corners of each box, which fails for clipped and for covered elements alike.

## The live page

A leader's events end with its term, and the page showed nothing else.

| Option | For | Against |
|---|---|---|
| Events and samples in the replicated log | They survive everything | A write to a quorum for each sample, of data that nothing depends on. Not built. |
| The browser accumulates them | No state on the server | Empty whenever somebody opens the page, which is after the fault. Not built. |
| **The serving process samples the leader every 2 s** | Survives leader changes, and sees the old leader go down | Lost when that process restarts |

Verdicts come from the log, so they survive a restart. A run is fetched again only when its phase changes.

`<meta http-equiv="refresh">` reset scrolling and selection. The page now fetches itself and patches the nodes
that differ, which keeps all rendering, and so all escaping, on the server. The content security policy
names the two scripts by hash.

## Murphi errors

The parser is a PEG, which has no error recovery. Instead of error productions in the grammar, a failed parse is
repeated on edited tokens: a known mistake (`and`, `set of`, a keyword as a name) is reported only if its repair
lets the parser pass the error, so a model that uses `set` or `and` as a name is never misdiagnosed. Any other error skips
to the next rule, property or function. The attempts share a budget of 2^21 tokens, which bounds the time for a large file.

## The cause of a violation

A stranded update lists about 20 rules that never fire again. The first guess was to mark the rule that a step disabled
last. In the outbox model no step does: the row arrives after its author has crashed. So among the rules that share the
property's parameters, the fallback is the one with the most true conjuncts. It is a heuristic, and is called "likely".

For a TLA+ refinement, the abstract step with the most true conjuncts is shown, with its first false one.

The browser's scroll anchoring did not hold the live page's lists, which the active runs above them push down. The lists
now have a fixed height, and the script restores their position after each update.
