# Errors and laziness in TLA+ evaluation

## Problem

Fifteen small specifications gave another result than TLC: five were verified although TLC fails, and the others had
false violations, internal errors, wrong counts or exponential time. Three causes explain most: the two evaluators
each had their own idea of a type error, a function was evaluated on its whole domain, and the arguments of a recursive
operator were passed by value.

## What TLC does

About 180 expressions were evaluated with TLC's REPL. Its errors depend on how a value is represented: `1 \in {1, "a"}`
is true and `1 \in {"a", 1}` fails; `"a" \in Nat \cup {"a"}` is true and `1 \in Nat \cup {"a"}` fails. A checker with
one normal form cannot copy that, so the rule became: a result where the language defines one, and otherwise an error.

## Incomparable values

| Option | Outcome |
|---|---|
| Mixed sets exist, and fail where TLC would sort them | Needs a flag on every value and its parents, and a check in every operator. Not built. |
| **The elements of a set are pairwise comparable** | One check where a set is built. In sorted order only neighbours need comparing, apart from untyped model values between them. A literal is special-cased on the right of `\in`. |

The cost is a false error for a mixed set that TLC never sorts, as in `{1, "a"} # {}`. Two of TLC's regression models do that on purpose.

A set in a state is flags and a remainder, and a union reads neither. Reading them to compare would have multiplied the
decision trees. So the layout guarantees that the flagged elements are comparable with each other and with the
remainder; a state that breaks this widens the layout. Only an element without a flag needs a query.

## Partial functions

| Option | Outcome |
|---|---|
| A failed item becomes a poisoned value | Every operator that does not force its operand would differ from the interpreter. Not built. |
| Memoize whole rows of a recursive function | Polynomial, but still evaluates items that TLC never does. Not built. |
| **Apply a list of keys to an expression** | Descends through applications, constructors, records and calls. A cached value is tried whole first, which is only a speed-up. |

Trying the whole value first was wrong for a row that refers to itself: it recursed to the depth limit. TLC's `test45`
found that. A call inside the same call now goes pointwise.

An argument of a recursive operator whose evaluation fails becomes a thunk with a copy of the registers. That one
mechanism passes partial functions, infinite sets, primed variables and actions, and costs nothing otherwise.

## Evidence

- Three in five random specifications now have wrong types, failing expressions and recursion. 1,500 of them found one
  disagreement, in disjuncts under `ENABLED`.
- Of 1,000 random ill-typed expressions, 969 agreed with TLC. TLC fails on 14 that compare a model value or update an
  empty sequence, which the language defines. It gives a value for 17 that are errors or refused here: 14 are
  meaningless, such as `{} \cup "a"`, or sets that it leaves unsorted, and 3 ask whether an infinite set is finite.
- Of 90 random ill-typed specifications, searched to level 3, 87 had TLC's verdict. The other three update an empty sequence.
- Of 580 of TLC's regression models that it finishes in 10 s, 446 agree, 119 are refused and one is too slow. TLC declines 6
  that are checked here. In the other 8 TLC is wrong: 3 collisions of strings, and 5 liveness checks under a symmetry.

## Errors in sets that are only tested

Membership follows the structure of a set, so `<<>> \in Seq(1..(4 \div 0))` never reached the division and was true, where
TLC fails. The first guess was that only tests without an element are affected. A comparison of 84 expressions with TLC showed
more: the second operand of a union, a filter or difference over an interval, which TLC applies to every element, and the later
bounds of a quantifier whose first set is empty.

| Option | Result |
|---|---|
| Enumerate the set | Not tried: it is impossible for `Seq(S)`, and exponential for a type invariant |
| Treat a filter over an interval as a plain value | Not tried: it refuses `i \in {j \in 1..2000000000 : P(j)}`, which worked |
| Validate once per test, before the first element: evaluate the operands of each constructor, and ignore limits | Chosen. A constant set is validated once per thread |

On 316 specifications (one thread, flat, shared machine) no exit code or count changed, and the geometric mean of the user
time of the 109 longest was 1.007 times the earlier one.

## Evaluations that ignored the limits

30 sites of endless or huge evaluations ran under a deadline and 256 MiB, and 27 of them were cancelled on a cluster. On one machine
the end of the process hid most defects. A worker kept the abandoned thread, which after `ToString` of a value with 2^50
parts grew to 25 GiB.

| Site | Remedy |
|---|---|
| `SYMMETRY` and the bounds of a temporal formula, evaluated while loading | The deadline and the memory limit start before the input is validated |
| `Print` and error messages | Formatting ends at the last character that is shown |
| `ToString`, and a state whose parts recur | A limit of 2^24 parts or characters |
| `SUBSET`, function sets, products, `Permutations` | They test the stop flag per element. A worker had kept 1,541 MiB after `Permutations` of 10 elements, and now keeps 269 |

One `\o` can still double the memory before the flag is tested.

## Large constants

Each thread copied the store of values, with the constants in it. A store of 16 MiB or more is now shared once sampling
ends, and a thread adds values to a second one. With a constant function of a million records (peak MiB, one run each):

| Threads | Copied | Shared |
|---|---|---|
| 1 | 821 | 658 |
| 4 | 1,497 | 743 |
| 16 | 4,927 | 814 |

Under 768 MiB all three runs had ended as out of memory, and now finish. The second store alone cost 3% and 8% in two passes over the corpus,
mostly in comparisons, which looked each entry up three times. With one lookup it cost 1% in one pass, which is within the noise of a shared machine.
A constant that sampling never evaluates is still evaluated by each thread.

## Print

The search evaluates an expression once per distinct input, and native code is built from combinations of inputs that
are not all reachable, so printing from the search would repeat nothing and invent lines. The interpreter therefore
repeats the start of the search, and the last step of a violation, where `P \/ Print(x, FALSE)` prints.

`TLCGet("level")` needed no engine support: it is a variable that a view hides, and the search already keeps the first
state of each view.

## Unions of different kinds

`1 \in Nat \cup {"a"}` was true, because the language defines it, and TLC fails on `1 = "a"`. Of 1,500 random tests of membership, TLC failed
on 121 that had a value here. Membership now follows TLC's order: the members of a literal from left to right, and the enumerated operand of a
union first. TLC sorts the members of a `UNION`, which needs their values, so there the element must have the kind of each.

Of 2,500 further expressions, TLC fails on 83 that have a value here. Those inspected need no comparison between kinds, such as
`<<1, 2>> \in [a : S]`, or have a mixed literal that TLC sorts and in which the value precedes the other kind. It gives a value for 31 that fail here, all of mixed kinds.

## Fair actions on the steps of other actions

TLC evaluates `<<A>>_v` on every step, and the search only runs `A` from every state. Each path of the first evaluation is a path
of the second, so no step and no error is missed, except where `x' = e` compares instead of assigning. Four small
specifications were verified on which TLC fails for that reason, three of them with `A` as a rule.

| Option | Outcome |
|---|---|
| Always evaluate `A` on all steps | Not tried again: pairs of states rarely recur, and sets cannot do it. |
| Infer types statically | Not built. Records with variants would take the slow path. |
| Each thread tracks the kinds in its dictionaries, and evaluates `A` only on the steps of a state whose successors differ in kind | Chosen. It costs one pass over each new value. A closed layout with mixed kinds is not searched as sets. |

## The cost of the checks of kinds

Processor seconds on one thread of a shared machine, three runs each. The new build has no LTO.

| Option | Outcome |
|---|---|
| The interpreter compares without copies, reads known operands directly, and caches its last 16 small products, power sets, function sets and results of `UNION` | Chosen. MCReachabilityTestAllGraphs takes 3.1 to 3.4 (164760f: 4.7 to 5.3) and TransitiveClosure 0.51 to 0.64 (0.59 to 0.66). CarTalkPuzzle Model_2 falls from 0.44 to 0.48 to between 0.35 and 0.38; 164760f does not evaluate its `PrintT`. |
| The search skips the check of an absent element if it and the set are sequences of integers of one depth, and scans sets without an early exit | Rejected. TLCSailfish1 took 5.5 to 6.3 with it and 6.1 to 6.9 without (164760f: 3.6 to 4.0), and the ranges overlap. The traversal of conditions also takes longer than in 164760f. |

## The import cycles that remain

A `code::Node` stores its handler, a function pointer that takes `&mut Evaluator`, and the evaluator's handlers take nodes. So `code` and
`evaluator` import each other. The ways to separate them were rejected by reading; none was measured.

| Option | Why not |
|---|---|
| An index in the node, and a table of handlers in the evaluator | One more dependent load for each dispatch |
| A `match` on the node's kind | It repeats for each evaluation the choice that `select_handler` makes once, which also looks at the operands. |
| An untyped pointer | It needs `unsafe`, which the crate denies. |
| `Node<E>`, generic in the evaluator | No cost at run time, but every type and function of the compiler gains a parameter with one value. |

None would remove the cycle among the evaluator's own files: each kind of expression can contain each other kind, so their handlers are mutually
recursive. The same holds for the parser, the resolver and the reference interpreter of `crates/tla`. One file each would remove those
cycles, at 800 lines or more, and callbacks would only hide them. These four stay, and the workspace has no other.
