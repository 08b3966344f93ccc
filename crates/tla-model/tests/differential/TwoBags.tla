---- MODULE Random ----
\* The keys of `left` are incomparable with those of `right`, and with one that replaces them.
EXTENDS Integers, Bags, FiniteSets
VARIABLES left, right
Init == left = EmptyBag /\ right = EmptyBag
Next ==
  \/ \E number \in 0..15 :
       \/ left' = left (+) SetToBag({<<number>>}) /\ UNCHANGED right
       \/ left' = left (-) SetToBag({<<number>>}) /\ UNCHANGED right
       \/ right' = right (+) SetToBag({<<{number}>>}) /\ UNCHANGED left
  \/ \E key \in DOMAIN left : right' = (left (-) left) (+) SetToBag({<<{0}>>}) /\ UNCHANGED left
Bound == BagCardinality(left) <= 4 /\ BagCardinality(right) <= 4
Union == BagCardinality(left) < 2 \/ ~\E key \in DOMAIN left \cup DOMAIN right : FALSE
Removal == \A key \in DOMAIN left : BagCardinality(left) > 1 \/ <<{}>> \notin DOMAIN (left (-) SetToBag({key}))
Fold == Cardinality(SubBag(left)) > BagCardinality(left)
====
