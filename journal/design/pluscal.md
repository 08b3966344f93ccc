# PlusCal

## Problem

12 of 69 sampled repositories use PlusCal, so their authors needed Java for every edit. An algorithm without a translation failed with "`Spec` is not defined".
The check for stale translations matched statements against actions in 1,100 lines, and had needed five fixes.

## Decision

One translator serves `translate`, the commands that meet an algorithm without a translation, and the stale check. It was written from the language's manual, and
compared with the reference translator as a black box.

| Question | Options | Choice |
|---|---|---|
| How do traces get the algorithm's lines? | Give the generated tokens the spans of the algorithm; or insert the text, and map positions when they are shown | The second. Spans identify definitions, order tokens and supply the text that `diff` hashes, so shared spans would have changed meanings. |
| How does a substitution keep bulleted lists aligned? | Print the syntax tree; or keep the tokens and move their columns | The second, which keeps the author's layout. No distance within a line shrinks, and a line starts relative to the last token that is not to its right. |
| When is a translation stale? | Equal text; equal syntax trees; equal normal forms | Normal forms, because versions differ in the order of assignments, disjuncts and fields. An edited checksum or comment is no longer a doubt. |
| Where the reference departs from the manual | Follow either | The reference, because users compare state counts, and invariants name generated labels. |

Those departures are: a tail call does not restore the caller's parameters; `variable v \in S` of a process set evaluates the other variables in `S` for one process; a `with`
makes the labelling forget the earlier assignments; and `self` is undefined in a process with `=`.

## Comparison

The reference translated 132 public algorithms and 434 of 500 random ones, with both syntaxes, macros, procedures, colliding names and all fairness options.

| Result | Count |
|---|--:|
| Equal normal forms | 533 |
| The reference's output does not parse, because a substitution misaligns a list | 27 |
| The reference lacks a step that this translation has; in the case examined, it follows `call` and `goto`, and is unreachable | 6 |

It refused 2 that are translated here. Of the committed translations of the corpus, only the one known to be stale differs.

## Wrong guesses

- That labelling by the variables that a step really assigns agrees wherever the reference succeeds. It counts the parameters at a tail call, which assigns none, so it adds
  labels that the reference omits after a `with`. The rules are now the reference's, and a second assignment is an error of the translation.
- That the actions of a process are listed in source order. The reference's order depends on the nesting in no simple way. It selects only among counterexamples of one length, and among the states of a `VIEW` class, so source order stays.
- That `Terminating` exists exactly if the algorithm can terminate. The reference also keeps it for nested loops, so the comparison ignores it except under `noDoneDisjunct`.
