Text before the header is ignored.
------------------------------ MODULE Dialect ------------------------------
(* Every assumption holds in TLC too. (* Comments nest. *) *)
EXTENDS Integers, Sequences, FiniteSets, Bags, TLC
CONSTANTS Nodes, None, Limit, Scale(_)
VARIABLES total, log

---- MODULE Counter ----
CONSTANTS Step, Combine(_, _)
VARIABLE count
Twice == Combine(Step, Step)
Increment == count' = count + Step
====

Double(n) == 2 * n
Overridden == 1
a ++ b == a * 10 + b
s ^+ == s \cup {0}
Apply(Op(_, _), a, b) == Op(a, b)
RECURSIVE IsEven(_), IsOdd(_)
IsEven(n) == n = 0 \/ IsOdd(n - 1)
IsOdd(n) == n # 0 /\ IsEven(n - 1)
RECURSIVE Reduce(_, _, _)
Reduce(Op(_, _), s, value) == IF s = <<>> THEN value ELSE Reduce(Op, Tail(s), Op(value, Head(s)))
factorial[n \in Nat] == IF n = 0 THEN 1 ELSE n * factorial[n - 1]
distance[a \in Int, b \in Int] == IF a < b THEN b - a ELSE a - b
Counting(step) == INSTANCE Counter WITH Step <- step, Combine <- +, count <- total
Parts(n) == /\ n > 0
            /\ second:: n > 1
            /\ \A k \in {n} : k > 2

ASSUME Constants == Limit = 3 /\ Scale(2) = 4 /\ Overridden = 5 /\ None # 1 /\ None \notin Nat
ASSUME -7 \div 2 = -3 /\ (-7) \div 2 = -4 /\ (-7) % 2 = 1 /\ 2^10 = 1024 /\ 1 - 2 + 3 = 2
ASSUME \h1F + \b11 + \o17 = 49 /\ 1 ++ 2 ++ 3 = 123 /\ {1}^+ = {0, 1}
ASSUME \/ /\ FALSE
          /\ \/ TRUE
             \/ FALSE
       \/ /\ TRUE
          /\ FALSE
             => 1 = "never evaluated"
ASSUME ∀ n ∈ 1‥3 : n ≤ 3 ∧ ¬(n ∉ Nat) ∧ ⟨n⟩ ≠ ⟨⟩
ASSUME Apply(++, 1, 2) = 12 /\ Apply(LAMBDA a, b : a - b, 1, 2) = -1 /\ Apply(\cup, {1}, {2}) = 1..2
ASSUME IsEven(100) /\ factorial[5] = 120 /\ distance[-2, 3] = 5
ASSUME Reduce(++, <<1, 2>>, 3) = 312
ASSUME Counting(4)!Twice = 8
ASSUME \A n \in 1..2 : LET Inner == INSTANCE Counter WITH Step <- n, Combine <- *, count <- total
                       IN Inner!Twice = n * n
ASSUME Parts(1)!1 /\ ~Parts(1)!second /\ Parts(1)!3!(3)
ASSUME LET RECURSIVE Sum(_)
           Sum(s) == IF s = <<>> THEN 0 ELSE Head(s) + Sum(Tail(s))
       IN Sum(<<1, 2, 3>>) = 6
ASSUME (CASE Limit = 1 -> "one" [] Limit > 1 -> "many" [] Limit = 3 -> "three" [] OTHER -> "") = "many"

\* Sets.
ASSUME {<<a, b>> \in (1..2) \X (1..2) : a < b} = {<<1, 2>>} /\ {a + b : a, b \in 1..2} = 2..4
ASSUME Cardinality({1} \X {2, 3} \X {4}) = 2 /\ <<<<1, 2>>, 4>> \in ({1} \X {2}) \X {4}
ASSUME UNION {{1}, {2}} = {1, 2} /\ Cardinality(SUBSET Nodes) = 4 /\ Cardinality([Nodes -> 1..3]) = 9
ASSUME [a |-> <<1>>, b |-> {-1}] \in [a : Seq(Nat), b : SUBSET Int] /\ "s" \in STRING
ASSUME [n \in Nodes |-> 2] \in [Nodes -> {n \in Nat : n % 2 = 0} \cup {None}]
ASSUME {-1, 1} \cap Nat = {1} /\ {-1, 1} \ Nat = {-1} /\ 0 \notin Nat \ {0} /\ ~IsFiniteSet(Nat)
ASSUME <<1>> \in UNION {[1..n -> 0..1] : n \in 0..2} /\ [{} -> {}] = {<<>>}

\* Functions, records and sequences.
ASSUME [i \in 1..2 |-> i] = <<1, 2>> /\ [a |-> 1] = ("a" :> 1) /\ (1 :> 2 @@ 1 :> 3) = <<2>>
ASSUME [[a |-> <<1, 2>>] EXCEPT !.a[1] = @ + 1, !.a[2] = @ * 5, !.b = 0] = [a |-> <<2, 10>>]
ASSUME [[a, b \in 1..2 |-> 0] EXCEPT ![1, 2] = 7][1, 2] = 7
ASSUME SubSeq(<<1, 2, 3>>, 2, 3) \o Append(<<>>, 4) = <<2, 3, 4>> /\ SubSeq(<<>>, 5, 4) = <<>>
ASSUME SelectSeq(<<1, 2, 3>>, IsOdd) = <<1, 3>> /\ SortSeq(<<2, 3, 1>>, >) = <<3, 2, 1>>
ASSUME "ab" \o "c" = "abc" /\ Len("a\"b") = 3 /\ SubSeq("abc", 2, 2) = "b"
ASSUME ToString(<<1, {"a"}, [b |-> TRUE]>>) = "<<1, {\"a\"}, [b |-> TRUE]>>"
ASSUME LET bag == SetToBag({1, 2}) (+) SetToBag({2})
       IN /\ CopiesIn(2, bag) = 2 /\ BagCardinality(bag) = 3 /\ bag (-) bag = EmptyBag
          /\ Cardinality(SubBag(bag)) = 6 /\ BagOfAll(LAMBDA n : n - n, bag) = (0 :> 3)
          /\ SetToBag({2}) \sqsubseteq bag /\ BagUnion({bag, SetToBag({3})}) = <<1, 2, 1>>

\* CHOOSE yields the least value. Identifiers rank before strings, which rank by appearance.
ASSUME (CHOOSE s \in {"zebra", "apple"} : TRUE) = "zebra"
ASSUME (CHOOSE s \in {"zebra", "total"} : TRUE) = "total"
ASSUME (CHOOSE s \in {{1, 2}, {3}} : TRUE) = {3} /\ (CHOOSE s \in {<<1, 1>>, <<2>>} : TRUE) = <<2>>
ASSUME (CHOOSE r \in {[total |-> 1, log |-> 2], [total |-> 2, log |-> 1]} : TRUE).total = 1
ASSUME ToString(CHOOSE n \in Nodes : TRUE) = "second_node"

Init == total \in 0..1 /\ log = <<>>
Add(step) == total + step <= Limit /\ Counting(step)!Increment /\ UNCHANGED log
Record == /\ Len(log) < 2 /\ ~ENABLED Add(2)
          /\ \E node \in Nodes : log' = Append(log, node)
          /\ UNCHANGED total
Next == Record \/ \E step \in 1..2 : Add(step)
Spec == Init /\ [][Next]_<<total, log>> /\ \A step \in 1..2 : WF_total(Add(step))
CanDo(action) == ENABLED action
Bounded == total <= Limit /\ (CanDo(Add(2)) => total < 2)
Progress == total < 2 /\ []Bounded /\ [][total' >= total]_total /\ (total = 0 ~> total = Limit)

THEOREM Safety == Spec => []Bounded
<1>1. ASSUME NEW step \in Nat, Bounded PROVE Bounded
  <2> DEFINE Goal == Bounded
  <2> QED OBVIOUS
<1>2. QED BY <1>1 DEF Spec, ++
LEMMA ASSUME NEW CONSTANT k, VARIABLE v PROVE k = k PROOF OMITTED
USE DEF Init
AfterProofs == TRUE
=============================================================================
Text after the module is ignored: " (*
