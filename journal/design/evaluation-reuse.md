# Reuse of evaluations in a sequential search

## Problem

etcd's trace specification was only 1.3 times as fast as in TLC on 900 lines of its log, and was unfinished after 10 minutes on all 4,888. Both tools are superlinear on it, for three reasons that a count of the evaluated
expressions by line showed:

1. `l \in BootstrapLogIndices` tests membership in a constant without enumerating it, and so repeats two searches of the whole log in every state.
2. `Next` has `\E i, j \in Server : \E b, e \in 1..Len(log[i]) : ...`, whose first conjunct is false for all but one `i, j`, whatever `b` and `e` are.
3. The refinement property has the same quantifiers, and tries them on nearly every step. For a follower they read only `state`. For the leader they build a message for each `b, e`.

## Options

Processor time on 900 lines, on a loaded machine, one run each:

| Option | Result |
|---|---|
| None | 33 s |
| Skip the other elements of a bound that the body has not read, and cache quantifiers by what they have read | 23 s; the whole log is unfinished after 250 s |
| Also cache calls, which removes the first cause | 18 s; the whole log takes 179 s |
| Also check the properties without effects on other threads | See below |
| Try the cheap conjuncts or the matching disjunct first | Not built: it hides the evaluation errors that TLC reports. |
| The compiled evaluator for the properties | Not built. It is the next step, since the leader's messages remain: 138 million expressions on 900 lines, a third of them in `(+)`. |

The wrong guess was that the quantifiers were the only cause: the constant looked as if it were evaluated once.

## Soundness

The reference interpreter does none of this. An evaluation is a deterministic function of the locals that it looks up, the variables that it reads, and the registers and random numbers, whose use counts as an *effect*.

- **Skipping.** If the body was false for one element without looking up the bound variable and without an effect, it takes the same path for every other element. In an action, a solution of the body is an effect.
  A tuple pattern is never skipped, because a later element may not match it.
- **Caching.** The key has the value of each free local; a site with a local that is an unevaluated expression is not cached. So no cache of an argument can hide a read. The entry has the sets of the bounds, and the current
  and next value of each variable that was read. A hit counts as those reads for an enclosing site. An evaluation with an error, an effect, or a read of a state under construction is not stored.
  `Print` shows each distinct line once, so repeating it changes nothing.
- **Threads.** A formula that can reach no register, random operator or `Print` cannot affect the search until it fails. It is evaluated on every step, in batches. If it is false or fails on step k, a second search
  skips those formulas before k, and so ends there with TLC's counts. If that search has no violation, as `TLCGet("duration")` can cause, the run ends with an error.

`crates/tla/src/interpreter/reuse/tests.rs` compares values, errors, successors and registers with the reference in every state of random specifications, and searches on one thread and on three. It has nine planted faults.
Of 200 specifications, 157 skip a binding, 160 reuse a quantifier and 130 a call. Of 200 searches, 24 pass and 15 have a violation after the first batch.

## Result

On the whole log, TLC takes 5,192 s (one run), and this search 185 s on one thread, with the same 5,140 generated and 4,998 distinct states. That is 28 times as fast.
On 900 lines and two cores of a loaded machine, alternately, TLC took 30.9, 41.1 and 40.4 s, and this search 9.9, 9.1 and 13.7 s with 17, 16 and 24 s of processor time. So threads gain 1.7 times there, and the ratio is only 2.9 to 4.5.
With another term in line 4,801, the log is rejected after 249 s of processor time; TLC was not run on that one. More than two threads were not measured.
With another term in line 855 of the whole log, TLC rejects it in 137 s and this search in 16 s, on two cores and with equal counts (one run each).
