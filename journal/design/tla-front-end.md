# The TLA+ parser, resolver and reference interpreter

## Problem

Specifications must run unchanged and give TLC's answers. TLC has no written semantics for the cases that decide a count:
the order behind `CHOOSE`, what an override reaches, and what `ENABLED` means in an instance. The evidence was a corpus
of 307 configurations with TLC's results, and TLC itself as a black box.

## Parser

| Option | Outcome |
|---|---|
| `tla-syntax` 0.2.0 | Its tree has no source positions, so no evaluation error or step could name its line. Not run on the corpus. |
| `tree-sitter-tlaplus` | Not tried: 37 MB of generated C, and its authors advise against building a checker on it. |
| Recursive descent with precedence ranges | Chosen. It parsed every module that the corpus loads on its first run. |

Proofs are skipped by tokens. No step levels are needed: a structured proof ends with the first `QED` step whose proof no step follows.

## Instances

Each `INSTANCE` resolves its module again, so that neither evaluator knows about modules. The parameters of an instance, and
the locals around one in a `LET`, become leading parameters of its definitions. Modules without constants and variables are resolved once.

Plain substitution was wrong in two ways.

- **`ENABLED`.** With `a <- x, b <- x`, substitution makes `ENABLED <<a' = a + 1 /\ b' = b>>_v` false, and TLC makes it true. A refinement with `WF`
  that TLC refutes would have been verified. No verdict of the corpus showed it; a stray "read before it is assigned" for a mapping in one row did.
  A mapped variable now keeps its identity, and its primed form is a variable of its own under an `ENABLED` of the same instance. Borrowing the slots of the
  specification's own primed variables was rejected: an instance can have more variables, and an action passed in from outside would collide with them silently.
- **Overrides.** The first version replaced a definition in every instance. One row overrides `Op` by an operator that calls `Instance!Op`, which then recursed forever.
  Experiments showed that TLC applies `Op <- X` to the references inside every instance, but not to `Instance!Op`; `Op <- [Module] X` applies to both.

## The order of strings

`CHOOSE` depends on the order in which TLC interns text. Printing sets showed it: the values of the configuration, then the identifiers of each module in load order
(the standard modules too, which rank `"a"`, `"n"` or `"val"` early), then the strings, imported modules first. The built-in modules therefore list the identifiers
of TLC's versions. Three orders of `EXTENDS` with 90 strings each then printed identically.

About 2,200 random constant expressions were compared with TLC. The differences that were examined came from the comparison itself: writing an expected record into the
module added identifiers, which changed the order. In 5 expressions TLC reported a `CHOOSE` without a solution and the interpreter gave a value; the two that were examined
have the form `{} \subseteq S`, where the interpreter does not evaluate `S`.

## Values and evaluation

Values are finite and in normal form, so equality and hashing are structural. Lazy set values, as TLC has them, would need closures over frames that live on the call stack.
Membership and application inspect the expression instead. The price is that an infinite set cannot be stored in a record; no row of the corpus does that.

Arguments are passed by name with a cache. A cached value records its context, and the newest assignment if it read the state under construction. Frames and
assignments are immutable lists on the call stack, so backtracking undoes nothing.

A naive breadth-first search on the interpreter agreed with 260 of 307 rows on its first run, with 6 s per row; 41 timed out. Of the other 6, two were override rules,
two are refused, and two are rows where TLC reports an error.

## Temporal formulas

160 random specifications with fairness, temporal assumptions, constraints and a refinement mapping were compared with TLC. The first run found three internal errors,
all for `[](P => []Q)`, whose precondition the search ignored. Afterwards 147 verdicts agreed, and 13 properties were refused for their nesting, such as `<>(P /\ <>Q)`.

## Where TLC is not followed

- Liveness under `SYMMETRY` first ran in one search without symmetry. That was sound, but reported 189,664 states where TLC reports 32,293. Now a search with symmetry
  checks safety and gives the count, and a second one checks liveness.
- Liveness under a `VIEW` is refused. Reporting "verified, safety only" would have exited with 0 on a row whose property TLC refutes.
- TLC fails on `{1, "a"}` only when it happens to sort the set. Reproducing that needs its lazy normalization, so such sets are accepted.
