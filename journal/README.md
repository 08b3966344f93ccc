# Journal

`design/` has one note for each decision: the problem, the options with their numbers, and what failed.
A note describes the code of its time, and says so where a later decision has replaced it.
`bugs/` has one record for each defect, by component: [commands](bugs/commands), [engine](bugs/engine), [log](bugs/log),
[Murphi](bugs/murphi), [scheduler](bugs/scheduler), [simulation](bugs/simulation), [tests](bugs/tests) and [TLA+](bugs/tla).

The third fix to one mechanism starts with a review of its design note.

## The search

| Note | Decision |
|---|---|
| [Level-synchronous search](design/level-synchronous-search.md) | Rounds with barriers, and one state machine on every member |
| [Exact storage](design/exact-storage.md) | States are stored without loss, never as fingerprints |
| [State spaces](design/state-spaces.md) | One engine for whole states and for sets |
| [Flat storage](design/flat-storage.md) | Keys of dictionary ids, in quotiented tables |
| [Memory pool](design/memory-pool.md) | One pool for each process, and spilling on many threads |
| [Cancellation](design/cancellation.md) | One token with permanent and temporary causes, whose check is one load |
| [Bounded spilling](design/bounded-spilling.md) | Large visited sets are divided into partitions on disk, and large rankings into slices |
| [Liveness](design/liveness.md) | Fixpoints on a stored graph of cores |
| [Flat liveness without stored edges](design/liveness-pruning.md) | Components are decided from the last level backwards, and members share 5 bytes a state |
| [Code generation](design/code-generation.md) | Every node compiles Murphi with Cranelift |
| [Forecast](design/forecast.md) | The rest of a search is estimated from the sizes of its levels |
| [Community modules](design/community-modules.md) | Own definitions are bundled, and compared with the published ones on all small arguments |
| [Doubts](design/doubts.md) | A run with an unsettled doubt is not verified, and a bounded search settles those of small models |
| [Hidden errors](design/hidden-errors.md) | Inferred types decide whether a hidden assignment can fail, and a quantifier with a partial operator evaluates every permuted element |
| [Mutation](design/mutation.md) | A mutant is an edit of the text, and one search in the interpreter compares all with the original |
| [Conformance tests](design/conformance-tests.md) | An implementation takes, for each mutant, a step on which that differs from the model |
| [Production logs](design/production-logs.md) | Logs are divided by space and clock, and a depth-first search orders the clocks |
| [PlusCal](design/pluscal.md) | One translator serves `translate`, algorithms without a translation, and the check for stale ones |
| [TLC's interface](design/tlc-interface.md) | `tlc` formats the result of an ordinary run, and enumerates states again where TLC's order matters |
| [Sequential search](design/sequential-search.md) | Registers and the length of the queue get TLC's meaning with one worker, in the interpreter |
| [Evaluation reuse](design/evaluation-reuse.md) | A sequential search skips evaluations by what earlier ones have read, and checks properties on several threads |
| [Liveness under a view](design/liveness-under-view.md) | A model that is infinite without its view is rewritten to the graph of its views, with a doubt |
| [Random operators](design/random-operators.md) | Constants and initial states are drawn while loading, and a sample is a doubt |
| [Profile](design/profile.md) | A value seems unbounded if a cycle of steps that increases it can be repeated 1,000 times |
| [Simulation](design/simulation.md) | Random walks find the defects that lie beyond a breadth-first search |
| [Required walks](design/required-walks.md) | The walks that a verdict waits for are independent segments, which threads and members share |
| [Locality](design/locality.md) | How the first engine chose its leaf; replaced by sets |

## Sets

| Note | Decision |
|---|---|
| [Sets of states](design/set-search.md) | Explicit cores over shared decision diagrams |
| [Planner](design/planner.md) | Trial searches choose the order of the fields |
| [Set keys](design/set-keys.md) | Fields that no cycle changes divide a search on sets |
| [Plan tuning](design/plan-tuning.md) | A young search sifts its own closures, and restarts under a clearly better plan |
| [Run hints](design/run-hints.md) | A run starts from the plan and the learned states of the last one |
| [Growing limits](design/growing-limits.md) | Overflow searches and trees get more as a run ages, and an interrupted level keeps its closures |
| [Space policy](design/space-policy.md) | One pure function chooses flat or sets, and the width |
| [Learned relations](design/learned-relations.md) | TLA+ reaches sets through the decision trees of its evaluator |
| [Factored trees](design/factored-trees.md) | Each assignment has a subtree of its own, and a witness is tested only on the trees that lack it |
| [Shared subtrees](design/shared-subtrees.md) | Assignments with equal arguments share one subtree, and steps are counted without their writes. |
| [Value trees](design/value-trees.md) | A `UNION`, a `Cardinality` or a refinement mapping is learned once, and a path continues by its value. |
| [Declared symmetries](design/declared-symmetries.md) | A TLA+ `SYMMETRY` is proved or watched, and sets count its orbits on any layout |
| [Frozen variables](design/frozen-variables.md) | A `VIEW` that hides only unread variables is replaced by keeping them constant |
| [Fair rules](design/fair-rules.md) | On sets, a fair action gets rules of its own, and an action constraint divides each rule |
| [Two layouts](design/two-layouts.md) | An open layout for the flat search, and a closed one for sets |

## Reductions

| Note | Decision |
|---|---|
| [Symmetry](design/symmetry.md) | Scalarsets are checked for soundness, and canonical forms are exact |
| [Stubborn sets](design/stubborn-sets.md) | A proviso that keeps counts deterministic; off by default |
| [Edge-lean reduction](design/edge-lean.md) | Skips edges and keeps every state; only stored runs still name it |
| [Representatives](design/representatives.md) | The least origin represents a class under `VIEW` or `SYMMETRY` |

## Languages

| Note | Decision |
|---|---|
| [Language](design/language.md) | Rumur's dialect of Murphi, so that another checker can confirm a count |
| [Modelling mistakes](design/modelling-mistakes.md) | The evaluator reports a missing key or a conflicting `UNCHANGED`, and a speculation stops at one |
| [Unions and multisets](design/unions-and-multisets.md) | CMurphi's types select its treatment of undefined values; a multiset is sorted after each step and each permutation |
| [Front-end interface](design/front-end-interface.md) | Schedules, replay and validation are written once for both languages |
| [TLA+ front end](design/tla-front-end.md) | A parser, resolver and reference interpreter that follow TLC's recorded answers |
| [Constant values](design/constant-values.md) | The client decides what a bare word means, and an input without effect is a doubt |
| [Java operators](design/java-operators.md) | Every published community definition is recognized, and any other is not silent |
| [Environment variables](design/environment-variables.md) | `IOEnv` has only the variables that an analysis finds named |
| [TLA+ lowering](design/tla-lowering.md) | Layouts are inferred from samples, and evaluations are memoized |
| [TLA+ evaluation](design/tla-evaluation.md) | Both evaluators share one definition of errors and laziness |
| [Transition tables](design/transition-tables.md) | Tables over batches of rows answer before the decision trees |
| [Keyed fields](design/keyed-fields.md) | A plan may store the fields of a process beside the document that it names |
| [Bags](design/bags.md) | A flag per message and count, and operators that read only the entries that matter |
| [Splitting](design/splitting.md) | Guards that read no state go first, and a shared conjunct no longer makes one rule |
| [Flat TLA+ speed](design/flat-tla-speed.md) | Fewer lookups for each state on one thread |
| [Fork probes](design/fork-probes.md) | Small parts are read before a fork over messages, so that most of its branches are empty |
| [Narrow keys](design/narrow-keys.md) | A table that misses is split where its rows differ, also within conditions and forks over messages |
| [Unread values](design/unread-values.md) | `Append`, chains of filters and three idioms on bags read no whole value |
| [Overflow areas](design/overflow-areas.md) | Unused words cost little in storage, and a depth bound narrows the layout |
| [Canonical forms](design/canonical-forms.md) | Permutations as conditional swaps, one vector for the digest of an orbit, and a filter that keeps the least origin |
| [Thread scaling](design/thread-scaling.md) | A thread expands the states that it has generated |
| [Origin order](design/origin-order.md) | Under a view or symmetry each piece is sorted by origin, the open level is packed, and threads defer successors for busy shards |
| [Long flat searches](design/long-flat-searches.md) | Threads read whole blocks, codecs are compared at one size, and the pieces of a lone member grow |
| [Huge pages](design/huge-pages.md) | A long search waits for memory, so no purge splits its pages, and an insertion touches fewer of them |
| [TLA+ start-up](design/tla-start-up.md) | What a small run may spend before its first state |
| [Temporal formulas](design/temporal-formulas.md) | A negated formula becomes stages, and fairness becomes rules |
| [Slow paths](design/slow-paths.md) | A result names the formula or variable that made it slow |

## The cluster

| Note | Decision |
|---|---|
| [Exchange](design/exchange.md) | One message for each link and round, routed on a grid |
| [Flat scale-out](design/flat-scale-out.md) | Ownership keys and agreed parts keep the traffic small |
| [Throughput on a fleet](design/fleet-throughput.md) | Many members pause between plans of moves, and take longer pieces |
| [Balancing](design/balancing.md) | Shards sized by speed, splits of hot shards, and a duplicate filter |
| [Failure detection](design/failure-detection.md) | Any fault ends the epoch |
| [Recovery](design/recovery.md) | Sender logs, with re-expansion as the fallback; replaced by the next |
| [Recovery without rollback](design/recovery-without-rollback.md) | Pieces of a second, positions that need no ledger, and ranks that outlast a move |
| [Copies](design/copies.md) | Groups of eight hold each chain, a drain is a loss at a commit, and shards move to their holders |
| [Faults on a quiet machine](design/faults-on-a-quiet-machine.md) | Turnover costs 1.1 to 1.6 times the run, and spilling 3 times |
| [What recovery costs](design/cost-of-recovery.md) | Deltas follow the rate of losses, ranks have a backup, and shares follow the speeds |
| [Balance under turnover](design/balance-under-turnover.md) | Restored shards are placed by their sizes, and loaded in short steps |
| [Sorted runs](design/sorted-runs.md) | Blocks sorted on dictionary ranks, and shards that merge them instead of spilling a table |
| [Spilling in wall time](design/spilling-in-wall-time.md) | Why threads waited under memory pressure, what was not bounded, and the cost of each step of a merge |
| [Buffers in cold shards](design/cold-buffers.md) | Successors are sorted without a visited set, merges get twice the memory, and a faster block format gains little |
| [Token workers](design/token-workers.md) | Workers without a log or a stored id, and a leader whose state is bounded under turnover |
| [Exhausted runs](design/exhausted-runs.md) | A run is repeated only if an allocation exceeds every capacity that has failed |
| [Concurrent runs](design/concurrent-runs.md) | Large runs get disjoint shares of the workers, and small ones run beside them |

## The log

| Note | Decision |
|---|---|
| [The replicated log](design/replicated-log.md) | Fixed members, a bootstrap by a client, recovery by granted votes, and the migration |
| [Rolling upgrades](design/rolling-upgrades.md) | Builds with one log schema share the log but no search; a verdict is reused by a hash of its request |
| [Backup and restore](design/backup-and-restore.md) | A restore appends, and skips the ids that a lost cluster may have assigned |
| [Wide voter set](design/wide-voter-set.md) | Every node of a cluster file votes, through relays |
| [Restarted members](design/restarted-members.md) | A restarted node does not vote until it is admitted |
| [Model of the recovery rule](design/log-recovery-model.md) | The rule is checked with old disks, delayed requests and the 20 s rule, whose limit it shows |

## Results and commands

| Note | Decision |
|---|---|
| [Results](design/results.md) | One self-contained type for the log, the wire and scripts |
| [Log validation](design/log-validation.md) | `validate` keeps the set of possible states, on the reference interpreter |
| [Pages](design/pages.md) | The layout of the report, and where the live page keeps its history |
| [Model library](design/model-library.md) | Small models beside a frozen outbox model |

## Tests and measurements

| Note | Subject |
|---|---|
| [Differential testing](design/differential-testing.md) | A chain of independent computations from Rumur to each reduction |
| [Audit](design/audit.md) | A black-box history checker of the promises |
| [Fuzzing](design/fuzzing.md) | Seeded mutations and libFuzzer share their checks |
| [Review](design/review.md) | An independent reading of the code for wrong verdicts |
| Caveats of the [clients](design/promises-clients.md), [engine](design/promises-engine.md), [languages](design/promises-languages.md), [log](design/promises-log.md) and [TLA+ evaluation](design/promises-tla-evaluation.md) | What became of each caveat in the documents |
| [Benchmark](design/benchmark.md) | Peers in their best modes, on unlike models |
| [Baseline](design/baseline.md) | Alternating runs against earlier commits |
| [Where the time goes](design/where-the-time-goes.md) | The phases and long tails of the main job on 500 machines, against the limit |
| [Measurements before version 0.4](design/measurements-before-version-0-4.md) | The figures of earlier versions, of clusters and of other checkers, and the first baseline against this version |
| [Roofline](design/roofline.md) | The least cost of a state on one node |
