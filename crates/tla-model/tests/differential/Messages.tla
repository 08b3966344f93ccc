---- MODULE Random ----
EXTENDS Integers, Sequences, FiniteSets, TLC
CONSTANT P
VARIABLES clock, messages, log
Init == clock = [p \in P |-> 0] /\ messages = {} /\ log = <<>>
Tick(p) == clock' = [clock EXCEPT ![p] = (@ + 1) % 9] /\ UNCHANGED <<messages, log>>
Send(p, body) == messages' = messages \cup {[from |-> p, body |-> body]} /\ UNCHANGED <<clock, log>>
Receive(m) == /\ clock[m.from] > 0 /\ Len(log) < 3
              /\ messages' = messages \ {m} /\ log' = Append(log, m) /\ UNCHANGED clock
Next == \/ \E p \in P : Tick(p) \/ Send(p, clock[p])
        \/ \E m \in messages : Receive(m)
Add(element) == messages' = messages \cup {element} /\ UNCHANGED <<clock, log>>
MixedNext == \E p \in P : Tick(p) \/ (clock[p] = 5 /\ Add(1)) \/ (clock[p] = 8 /\ messages' = {TRUE} /\ UNCHANGED <<clock, log>>)
vars == <<clock, messages, log>>
FairSpec == /\ Init /\ [][Next]_vars
            /\ SF_vars(\E m \in messages : m.body > 0 /\ Receive(m))
            /\ \A p \in P : WF_vars(Send(p, 1))
            /\ WF_vars(Len(log) = 1 /\ log' # log)
Drains == <>(messages = {})
Bound == Cardinality(messages) <= 3
StepBound == \A p \in P : clock'[p] >= clock[p]
Invariant == /\ \A m \in messages : m.body < 7
             /\ \A p \in P : \A i \in DOMAIN log : log[i].from = p => clock[p] > 0
View == <<clock, messages, Len(log)>>
Symmetry == Permutations(P)
====
