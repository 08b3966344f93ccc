---- MODULE Random ----
(* A set of messages and a long queue, which a closed layout stores as cells. *)
EXTENDS Naturals, Sequences, FiniteSets, TLC
CONSTANTS a, b
VARIABLES messages, bag, queue, last

vars == <<messages, bag, queue, last>>
Requests == [type : {"request"}, from : {a, b}, value : 0..7]
IsIdle(client) == \A m \in messages : m.type = "request" => m.from # client
Replies == {m \in messages : m.type = "reply"}

Init == messages = {} /\ bag = <<>> /\ queue = <<>> /\ last = 0
Send(m) == IsIdle(m.from) /\ messages' = {m} \cup messages /\ UNCHANGED <<bag, queue, last>>
Serve(m) ==
  /\ m.type = "request" /\ Len(queue) < 4
  /\ messages' = (messages \cup {[type |-> "reply", to |-> m.from]}) \ {m}
  /\ LET entry == [from |-> m.from, value |-> m.value] IN
       queue' \in {Append(queue, entry)} \/ queue' = queue \o <<entry>> \/ queue' = <<entry>> \o queue
  /\ UNCHANGED <<bag, last>>
Revise(m) ==
  /\ m.type = "request"
  /\ messages' = (messages \cup {[m EXCEPT !.value = last]}) \ {m}
  /\ last' = Cardinality(messages') /\ UNCHANGED <<bag, queue>>
Collect == Replies # {} /\ messages' = messages \ Replies /\ UNCHANGED <<bag, queue, last>>
Publish ==
  /\ queue # <<>> /\ ~\E e \in DOMAIN bag : e.from = Head(queue).from
  /\ bag' = bag @@ (Head(queue) :> 2) /\ queue' = Tail(queue) /\ UNCHANGED <<messages, last>>
Consume(e) ==
  /\ bag' = IF bag[e] > 1 THEN [bag EXCEPT ![e] = @ - 1] ELSE [f \in DOMAIN bag \ {e} |-> bag[f]]
  /\ queue' = [i \in DOMAIN queue |-> IF i = 2 THEN e ELSE queue[i]]
  /\ UNCHANGED <<messages, last>>
Next ==
  \/ \E m \in Requests : Send(m)
  \/ \E m \in messages : Serve(m) \/ Revise(m)
  \/ \E e \in DOMAIN bag : Consume(e)
  \/ Collect \/ Publish
Spec == Init /\ [][Next]_vars /\ WF_vars(\E m \in messages : Serve(m))

Bound == Cardinality(messages) <= 3
TypeOK == messages \subseteq Requests \cup [type : {"reply"}, to : {a, b}]
\* True or an evaluation error, depending on the order of the messages.
HasSmallValue ==
  ~Bound \/ messages = Replies \/ \E m \in messages : m.type = "request" /\ 7 \div m.value > 0
Drains == []<>(messages = {})
====
