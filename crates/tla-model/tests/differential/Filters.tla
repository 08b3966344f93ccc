---- MODULE Random ----
(* Filters of a set with flags and of a set with cells, which a learner does not read. *)
EXTENDS Naturals, FiniteSets
CONSTANTS a, b
VARIABLES rows, messages, limit

Requests == [from : {a, b}, value : 0..7]
Init == rows = {} /\ messages = {} /\ limit = 1
Insert == \E row \in 0..5 : rows' = rows \cup {row} /\ UNCHANGED <<messages, limit>>
Trim == rows' = {row \in rows \cup {limit} : row >= limit} /\ UNCHANGED <<messages, limit>>
\* The test fails on an element that is absent.
Divide == 0 \notin rows /\ rows' = {row \in rows : 4 \div row > 1} /\ UNCHANGED <<messages, limit>>
Count == limit' = Cardinality({row \in rows \ {1} : row % 2 = limit % 2}) /\ UNCHANGED <<rows, messages>>
Send(m) ==
  /\ {other \in messages : other.from = m.from} = {}
  /\ messages' = messages \cup {m} /\ UNCHANGED <<rows, limit>>
Drop(client) == messages' = {m \in messages : m.from # client} /\ UNCHANGED <<rows, limit>>
Expire == messages' = {m \in messages : m.value > limit \/ m.value \in rows} /\ UNCHANGED <<rows, limit>>
Tally == limit' = Cardinality({m \in messages : m.from = a /\ m.value > 2}) /\ UNCHANGED <<rows, messages>>
Next ==
  \/ Insert \/ Trim \/ Divide \/ Count \/ Expire \/ Tally
  \/ \E m \in Requests : Send(m)
  \/ \E client \in {a, b} : Drop(client)

\* True or an evaluation error.
HasNoZero == Cardinality(rows) < 4 \/ {m \in messages : 7 \div m.value > 7} = {}
====
