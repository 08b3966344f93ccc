# The language and its front end

## Problem

Users change the rules weekly, so a model must be a text file that a node compiles in milliseconds.
The engine needs a finite, bit-packable state and exact read and write sets. A wrong "verified" is
the worst failure, so an independent checker should be able to confirm a count from the same file.

## Why Murphi, in Rumur's dialect

Murphi meets all of these, and Debian packages Rumur. A language of our own would have no oracle and
no corpus. TLA+ has unbounded values whose footprints cannot be read off the text, and Promela ties
steps to control flow. These were judged on their definitions; none was prototyped.

The cost of the dialect: a survey of 137 public models found 42 that use CMurphi's unions, which
Rumur rejects. They also depend on CMurphi's lenient rules for undefined values, which contradict
Rumur's tests. Supporting them needs a dialect switch, so they get a "not supported" error.

All 203 corpus models with a result from Rumur are accepted or rejected as Rumur does.

## Parser

| Option | Outcome |
|---|---|
| LALRPOP | Not tried. Its tables cannot overflow the stack, but the tree's checker and destructor still recurse, and the generator adds a build step. |
| chumsky | Not tried, because of its reputation for long compile times. |
| `peg` over tokens | Chosen. One macro gives the lexer, the grammar and the expected-token sets. |

Recursive descent can overflow the stack. Every cycle of the grammar therefore passes a depth
counter, and left-associative chains are lists, so that `a + b + ...` cannot build a deep tree
without recursing. Prefix operators stay outside `precedence!`, whose recursion would bypass the
counter. After the first fatal error no token matches, so the parser does not backtrack through
alternatives at each of 1,000 levels.

The outbox model (13 kB) parses and type-checks in 0.7 ms and lowers in 1.2 ms. The slowest corpus
model to lower has 2,792 rule instances and takes 28 ms. These are the best of 5 runs of a release
build, on a 32-core machine with a load average of about 70.

## What probing Rumur showed

- Scalarsets of equal size are compatible, although they look nominal. Permuting two such types
  independently would merge states that are not symmetric. The checker accepts the conversion and
  records it for the symmetry analysis.
- `for i := 3 to 0` is a compile error with constant bounds, but counts down with variable ones.
- Guards and properties may be integers, while `if` and `while` conditions may not.
- `&&` binds more loosely than `|`, so `a && b | c` and `a & b | c` differ.

## Lowering

Lowering is a partial evaluator, and the IR's constructors fold what it makes constant. The table
gives each transformation's effect by itself. Rule pairs are independent if neither writes what the
other reads or writes; edge-lean reduction can skip only those. The counts are exact.

| Model | Inlining | Unrolling | IR nodes | Guard conjuncts | Independent pairs |
|---|---|---|---|---|---|
| Outbox (4,278 pairs) | no | no | 2,599 | 217 | 2,476 |
| | no | yes | 2,453 | 234 | 2,476 |
| | yes | no | 3,888 | 232 | 3,268 |
| | yes | yes | 4,859 | 249 | 3,268 |
| `ruMI.m` of the corpus (4,465 pairs) | no | no | 4,488 | 107 | 120 |
| | no | yes | 5,003 | 107 | 120 |
| | yes | no | 38,487 | 107 | 570 |
| | yes | yes | 44,283 | 107 | 570 |

Inlining gives all of the independence, because `workers[p]` in a function becomes one element. The
guess that unrolling would also narrow footprints was wrong for these models: their loops visit
whole arrays anyway. It splits `forall` into conjuncts, which the guard filters evaluate separately.

Both draw on a budget of syntax nodes, which is charged before the code is lowered. Lowering first
and discarding an oversized result would take exponential time on nested loops and call trees. A
budget of 512 nodes per rule gives the same conjuncts and pairs as 8,192 on both models, and
1,000,000 gives the same IR size as 8,192. The budget is 8,192, and shrinks in models with many
instances.

Copying an argument into a local would make a guard one opaque conjunct. Arguments of a function
that is one `return` statement, and indexes of rule-level aliases, are therefore substituted when
nothing can write in between. Their failures still occur at the original point, as a conjunct of
their own.

## Reversed decisions

- The first type checker rejected properties that call a function with side effects. The interpreter
  and the IR can both discard such writes, so the effect analysis was removed.
- A witness was first a rewrite of the typed tree. Replay would then have confirmed it against a
  modified model, so it became a lowering option.
- The loop limit first counted `while` iterations per firing. It now counts the run-time iterations
  and calls within one outermost loop or call, which also ends a `for` loop with huge bounds.
- A witness for a `cover` statement first failed at the statement, even if an `assume` would have
  discarded the step. Then it set a local flag that was tested after the body, which a function that
  is not inlined cannot reach. Now the cover is lowered as usual, and the code that commits cover
  hits after the assumptions turns that one hit into a failure.
- A false `assume` statement in a function that a property calls first made the property true, which
  verified a state in which an invariant has no value. Rumur discards that state for an invariant,
  keeps it for a cover, and crashes for liveness. No corpus model does it, so it is now a type error.
