---- MODULE Random ----
(* Forms that the generator lacks. Bump assigns inside a recursion, and Twice runs the shared code
   of Choice inside its own branches. *)
EXTENDS Integers, Sequences, FiniteSets, TLC
VARIABLES x, y, text, bag
RECURSIVE Bump(_, _)
Bump(count, sum) ==
  IF count = 0 THEN x' = sum % 5
  ELSE \E step \in {1, y} : LET next == sum + step IN Bump(count - 1, next) /\ x' # next + count
Fold(Operator(_, _), base, set) ==
  LET RECURSIVE Visit(_)
      Visit(rest) == IF rest = {} THEN base
                     ELSE LET item == CHOOSE element \in rest : TRUE
                          IN Operator(item, Visit(rest \ {item}))
  IN Visit(set)
Choice == \E value \in 0..2 : LET sum == value + x IN (y' = sum % 3 \/ y' = value) /\ sum >= y'
Twice == Choice /\ Choice /\ UNCHANGED <<x, text, bag>>
Add == \E <<key, weight>> \in (0..x) \X {-1, 1} :
  /\ bag' = IF key \in DOMAIN bag THEN [bag EXCEPT ![key] = (@ + weight) % 2]
            ELSE bag @@ key :> (Fold(+, 0, DOMAIN bag) % 2)
  /\ UNCHANGED <<x, y, text>>
Drain == \E key \in DOMAIN bag : bag[key] > 0 /\ bag' = (key :> 0) @@ bag /\ UNCHANGED <<x, y, text>>
Format ==
  /\ text' = ToString(x - 2000000000) \o ToString(y)
  /\ \A index \in 1..2 : x' = index \/ x' = x
  /\ UNCHANGED <<y, bag>>
Init == x = 0 /\ y \in 0..1 /\ text = "" /\ bag = <<>>
Next == (Bump(2, x) /\ UNCHANGED <<y, text, bag>>) \/ Twice \/ Add \/ Drain \/ Format \/ (Add \cdot Twice)
Invariant == bag \in UNION {[keys -> Nat] : keys \in SUBSET (0..4)} /\ (Len(text) < 12 \/ ENABLED Drain)
====
