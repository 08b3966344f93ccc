# Eager evaluation gives false violations

- **Found by:** The 1,404 regression tests of tlaplus/model-checker-hardening, with deadlock detection off. TLC verifies 482. Of those, 45 gave a violation and 4 an internal error.
- **Causes:** Four expressions were evaluated where TLC needs no value.
  1. `TLCEval`, `TLCCache` and `TLCNoOp` were identities, so a disjunction in them was split into actions. They now select from a tuple, which keeps infinite sets usable. `TLCEval` later [became strict](tlceval-partial-function.md).
  2. Every predicate of a temporal formula ran in every state. A junction is now reduced to an operand that decides it without reading a variable; the interpreter tests that by evaluating without a state.
  3. `DOMAIN` needed all values of a function that an application selects. Both evaluators now fall back to its bounds. `DOMAIN` of a bare constructor still fails, as in TLC.
  4. The interpreter did not select an item through a prime, and the compiled code did.
  5. TLC evaluates the predicates of a tableau node in order, and stops at a false one. 89 properties with a partial predicate showed the order: shallower predicates first, then from left to right.
     So `[]P ~> Q` and `<>P ~> Q` pass, but `P ~> Q` fails, against the guess that an engineer's `(x # Nil) ~> x.done` was affected. `temporal_guards.rs` conjoins the earlier predicate
     to the later ones, which keeps the value of the formula. The outcomes now agree on 88; the other is `x.done ~> TRUE`, of cause 2.
     At first it did so at any polarity. Of 1,034 random properties with partial predicates, 3 then passed although TLC fails, all with the guarded formula in a negation or a premise.
     TLC's tableau has the other order there, so only the claims of a property are guarded. 1,190 properties with total predicates had the outcome of version 0.3.0.
- **Result:** No internal error is left, and one evaluation error, for `DOMAIN` inside an applied tuple. TLC evaluates all of an applied expression lazily, which would need a second mode in both evaluators.
- **Rejected:** Reporting an error in a temporal predicate only if the verdict depends on it, and never evaluating the items for `DOMAIN`. Both turn errors that TLC reports into exit code 0. The remaining alarms name an expression that has no value.
- **Other direction:** 67 tests for which TLC is recorded to fail are verified. Each was run again with both. The semantics justify all, and `docs/tla.md` lists each kind.

  | Tests | TLC fails on |
  |---|---|
  | 18 | A tautology |
  | 9 | An unused operand of `[A]_v`, on a step that keeps `v` |
  | 9 | A variable behind an operator |
  | 8 | A variable that the action of `WF`, `SF` or `ENABLED <<A>>_v` leaves unassigned |
  | 5 | An action in another nesting than `[]<>` or `<>[]`, or under a label |
  | 4 | An unused item of a record |
  | 4 | An operand of a temporal formula that a constant or an `IF` makes unused, or the subscript of a false action |
  | 2 | `UNION` with an infinite member |
  | 6 | Its own limits: the parser, the stack, an unused large integer, an operator argument |
  | 2 | Nothing, with the community modules on its class path |

- **Test:** The last groups of `actions.txt`, `values.txt` and `temporal.txt` in `tla-conformance`, and new productions of the differential generator. A planted bug in the compiled `DOMAIN` failed on 10 seeds of the long differential test, and on none of the quick one.
