------------------------------- MODULE Commit -------------------------------
(* The commit machinery over an unreliable network. A process that holds the  *)
(* lease reads a document, and asks the store to append a version by          *)
(* compare-and-swap. The same transaction inserts an outbox row, which a      *)
(* relay sends until the receiver acknowledges it. The network is a bag: it   *)
(* reorders, loses and duplicates messages.                                   *)
EXTENDS Naturals, Sequences, FiniteSets, Bags, TLC

CONSTANTS Processes, Documents, Updates, None,
          MaxEpoch, MaxCrashes, MaxMessages,
          CompareVersions, Deduplicate

VARIABLES target,    \* the document of each submitted update
          epoch,     \* the fencing token of the latest lease
          worker,    \* the volatile state of each process
          history,   \* the versions of each document, oldest first
          outbox,    \* the committed updates that are not acknowledged
          network,
          applied,   \* how often the receiver has applied each update
          crashes
vars == <<target, epoch, worker, history, outbox, network, applied, crashes>>

Idle(token) == [phase |-> "idle", epoch |-> token, update |-> None, version |-> 0]

Messages ==
  [type : {"commit"}, process : Processes, epoch : Nat, update : Updates, version : Nat]
    \cup [type : {"reply"}, process : Processes, epoch : Nat, update : Updates]
    \cup [type : {"deliver", "ack"}, update : Updates]

TypeOK ==
  /\ target \in [Updates -> Documents \cup {None}]
  /\ worker \in [Processes -> [phase : {"idle", "read", "waiting"}, epoch : 0..epoch,
                               update : Updates \cup {None}, version : Nat]]
  /\ history \in [Documents -> Seq([update : Updates, epoch : 1..epoch])]
  /\ outbox \subseteq Updates
  /\ IsABag(network) /\ BagToSet(network) \subseteq Messages

Init ==
  /\ target = [u \in Updates |-> None]
  /\ epoch = 0
  /\ worker = [p \in Processes |-> Idle(0)]
  /\ history = [d \in Documents |-> <<>>]
  /\ outbox = {}
  /\ network = EmptyBag
  /\ applied = [u \in Updates |-> 0]
  /\ crashes = 0

Send(m) == network' = network (+) SetToBag({m})
Discard(m) == network' = network (-) SetToBag({m})
Reply(request, response) == network' = (network (-) SetToBag({request})) (+) SetToBag({response})

Committed(d) == {history[d][i].update : i \in DOMAIN history[d]}

Submit(u, d) ==
  /\ target[u] = None
  /\ target' = [target EXCEPT ![u] = d]
  /\ UNCHANGED <<epoch, worker, history, outbox, network, applied, crashes>>

\* The previous lease has expired, but its holder does not know.
AcquireLease(p) ==
  /\ worker[p] = Idle(0)
  /\ epoch' = epoch + 1
  /\ worker' = [worker EXCEPT ![p] = Idle(epoch + 1)]
  /\ UNCHANGED <<target, history, outbox, network, applied, crashes>>

Read(p, u) ==
  /\ worker[p].phase = "idle" /\ worker[p].epoch > 0
  /\ target[u] # None
  /\ u \notin Committed(target[u])
  /\ worker' = [worker EXCEPT ![p].phase = "read", ![p].update = u,
                              ![p].version = Len(history[target[u]])]
  /\ UNCHANGED <<target, epoch, history, outbox, network, applied, crashes>>

RequestCommit(p) ==
  /\ worker[p].phase = "read"
  /\ Send([type |-> "commit", process |-> p, epoch |-> worker[p].epoch,
           update |-> worker[p].update, version |-> worker[p].version])
  /\ worker' = [worker EXCEPT ![p].phase = "waiting"]
  /\ UNCHANGED <<target, epoch, history, outbox, applied, crashes>>

HandleCommit(m) ==
  LET d == target[m.update] IN
  /\ m.type = "commit"
  /\ IF m.epoch = epoch /\ (CompareVersions => m.version = Len(history[d]))
       THEN /\ history' = [history EXCEPT ![d] = Append(@, [update |-> m.update, epoch |-> m.epoch])]
            /\ outbox' = outbox \cup {m.update}
       ELSE UNCHANGED <<history, outbox>>
  /\ Reply(m, [type |-> "reply", process |-> m.process, epoch |-> epoch, update |-> m.update])
  /\ UNCHANGED <<target, epoch, worker, applied, crashes>>

\* A reply with a later epoch tells the process that it has lost the lease.
HandleReply(m) ==
  LET w == worker[m.process] IN
  /\ m.type = "reply"
  /\ worker' = IF w.phase = "waiting" /\ w.update = m.update
                 THEN [worker EXCEPT ![m.process] = Idle(IF m.epoch > w.epoch THEN 0 ELSE w.epoch)]
                 ELSE worker
  /\ Discard(m)
  /\ UNCHANGED <<target, epoch, history, outbox, applied, crashes>>

Timeout(p) ==
  /\ worker[p].phase = "waiting"
  /\ worker' = [worker EXCEPT ![p] = Idle(@.epoch)]
  /\ UNCHANGED <<target, epoch, history, outbox, network, applied, crashes>>

Relay(u) ==
  /\ u \in outbox
  /\ Send([type |-> "deliver", update |-> u])
  /\ UNCHANGED <<target, epoch, worker, history, outbox, applied, crashes>>

HandleDelivery(m) ==
  /\ m.type = "deliver"
  /\ applied' = [applied EXCEPT ![m.update] = IF Deduplicate /\ @ > 0 THEN @ ELSE @ + 1]
  /\ Reply(m, [type |-> "ack", update |-> m.update])
  /\ UNCHANGED <<target, epoch, worker, history, outbox, crashes>>

HandleAck(m) ==
  /\ m.type = "ack"
  /\ outbox' = outbox \ {m.update}
  /\ Discard(m)
  /\ UNCHANGED <<target, epoch, worker, history, applied, crashes>>

Receive(m) == HandleCommit(m) \/ HandleReply(m) \/ HandleDelivery(m) \/ HandleAck(m)

Lose(m) == Discard(m) /\ UNCHANGED <<target, epoch, worker, history, outbox, applied, crashes>>

Duplicate(m) ==
  /\ CopiesIn(m, network) = 1
  /\ Send(m)
  /\ UNCHANGED <<target, epoch, worker, history, outbox, applied, crashes>>

Crash(p) ==
  /\ worker[p] # Idle(0) /\ crashes < MaxCrashes
  /\ worker' = [worker EXCEPT ![p] = Idle(0)]
  /\ crashes' = crashes + 1
  /\ UNCHANGED <<target, epoch, history, outbox, network, applied>>

Next ==
  \/ \E u \in Updates : Relay(u) \/ \E d \in Documents : Submit(u, d)
  \/ \E p \in Processes : \/ AcquireLease(p) \/ RequestCommit(p) \/ Timeout(p) \/ Crash(p)
                          \/ \E u \in Updates : Read(p, u)
  \/ \E m \in BagToSet(network) : Receive(m) \/ Lose(m) \/ Duplicate(m)

Spec == Init /\ [][Next]_vars

Symmetry == Permutations(Processes) \cup Permutations(Documents) \cup Permutations(Updates)

Bounded == epoch <= MaxEpoch /\ BagCardinality(network) <= MaxMessages

CommittedOnce ==
  \A d \in Documents : \A i, j \in DOMAIN history[d] : history[d][i].update = history[d][j].update => i = j

Fenced ==
  \A d \in Documents : \A i \in 1..(Len(history[d]) - 1) : history[d][i].epoch <= history[d][i + 1].epoch

NothingLost == \A d \in Documents : \A u \in Committed(d) : u \in outbox \/ applied[u] > 0

Abstract == INSTANCE ExactlyOnce WITH submitted <- {u \in Updates : target[u] # None}

IsExactlyOnce ==
  Abstract!Init /\ [][\E u \in Updates : Abstract!Submit(u) \/ Abstract!Apply(u)]_Abstract!vars
=============================================================================
