------------------------------- MODULE Outbox -------------------------------
(* A transactional outbox with lease fencing, which refines ExactlyOnce.    *)
(*                                                                          *)
(* Clients queue updates. The worker that holds the lease commits the queue *)
(* in one transaction, which inserts an outbox row per update. Holders send *)
(* rows to the receiver over a network that loses, duplicates and reorders  *)
(* messages, and delete a row after its acknowledgement.                    *)
EXTENDS Naturals

CONSTANTS Workers, Updates,
          MaxFaults  \* Crashes, commit timeouts and expiries of a live holder's lease.

\* Protocol rules. Setting any one of them to FALSE breaks exactly-once delivery.
CONSTANTS FenceCommits, ResignOnTimeout, InsertRowInCommit, DeleteRowAfterAck,
          Deduplicate, RetainDedupRecord, ScanOutbox

VARIABLES lease, queue, outbox, rowCount,  \* The store. A row is <<update, serial number>>.
          workers,                         \* Volatile.
          commits, deliveries, acks,       \* Messages in flight, which outlive their sender.
          seen, applied,                   \* The receiver.
          submitted, faults                \* History.

store == <<lease, queue, outbox, rowCount>>
network == <<deliveries, acks>>
receiver == <<seen, applied>>
vars == <<store, workers, commits, network, receiver, submitted, faults>>

\* `rows` holds the rows that the worker wrote. Only defective variants use it.
Standby == [token |-> 0, waiting |-> FALSE, rows |-> {}]
IsHolder(w) == workers[w].token > 0
IsCurrent(token) == lease.held /\ lease.epoch = token
Fault == faults < MaxFaults /\ faults' = faults + 1

Init ==
  /\ lease = [held |-> FALSE, epoch |-> 0]
  /\ queue = {} /\ outbox = {} /\ rowCount = [u \in Updates |-> 0]
  /\ workers = [w \in Workers |-> Standby]
  /\ commits = {} /\ deliveries = {} /\ acks = {}
  /\ seen = {} /\ applied = [u \in Updates |-> 0]
  /\ submitted = {} /\ faults = 0

Submit(u) ==
  /\ u \notin submitted
  /\ submitted' = submitted \cup {u}
  /\ queue' = queue \cup {u}
  /\ UNCHANGED <<lease, outbox, rowCount, workers, commits, network, receiver, faults>>

-----------------------------------------------------------------------------
AcquireLease(w) ==
  /\ ~IsHolder(w) /\ ~lease.held
  /\ lease' = [held |-> TRUE, epoch |-> lease.epoch + 1]
  /\ workers' = [workers EXCEPT ![w].token = lease.epoch + 1]
  /\ UNCHANGED <<queue, outbox, rowCount, commits, network, receiver, submitted, faults>>

ExpireLease ==
  /\ lease.held
  /\ lease' = [lease EXCEPT !.held = FALSE]
  /\ UNCHANGED <<queue, outbox, rowCount, workers, commits, network, receiver, submitted>>

HasLiveHolder == \E w \in Workers : IsCurrent(workers[w].token)
ExpireAbandonedLease == ~HasLiveHolder /\ ExpireLease /\ UNCHANGED faults
ExpireLiveLease == HasLiveHolder /\ ExpireLease /\ Fault

Resign(w) ==
  /\ IsHolder(w) /\ ~IsCurrent(workers[w].token) /\ ~workers[w].waiting
  /\ workers' = [workers EXCEPT ![w] = Standby]
  /\ UNCHANGED <<store, commits, network, receiver, submitted, faults>>

Crash(w) ==
  /\ IsHolder(w) /\ Fault
  /\ workers' = [workers EXCEPT ![w] = Standby]
  /\ UNCHANGED <<store, commits, network, receiver, submitted>>

-----------------------------------------------------------------------------
SendCommit(w) ==
  /\ IsHolder(w) /\ ~workers[w].waiting /\ queue # {}
  /\ commits' = commits \cup {[token |-> workers[w].token, batch |-> queue, sentAt |-> faults]}
  /\ workers' = [workers EXCEPT ![w].waiting = TRUE]
  /\ UNCHANGED <<store, network, receiver, submitted, faults>>

TimeOutCommit(w) ==
  /\ workers[w].waiting /\ Fault
  /\ workers' = [workers EXCEPT ![w] = IF ResignOnTimeout THEN Standby ELSE [@ EXCEPT !.waiting = FALSE]]
  /\ UNCHANGED <<store, commits, network, receiver, submitted>>

HandleCommit(commit) ==
  LET isAccepted == IsCurrent(commit.token) \/ ~FenceCommits
      batch == IF isAccepted THEN commit.batch ELSE {}
      rows == {<<u, rowCount[u] + 1>> : u \in batch}
      Reply(worker) ==
        IF ~isAccepted THEN Standby
        ELSE [worker EXCEPT !.waiting = FALSE,
                            !.rows = IF InsertRowInCommit /\ ScanOutbox THEN @ ELSE @ \cup rows]
  IN /\ commits' = commits \ {commit}
     /\ queue' = queue \ batch
     /\ rowCount' = [u \in Updates |-> IF u \in batch THEN rowCount[u] + 1 ELSE rowCount[u]]
     /\ outbox' = IF InsertRowInCommit THEN outbox \cup rows ELSE outbox
     /\ workers' = [w \in Workers |-> IF workers[w].token = commit.token THEN Reply(workers[w]) ELSE workers[w]]
     /\ UNCHANGED <<lease, network, receiver, submitted, faults>>

InsertRows(w) ==
  /\ ~InsertRowInCommit /\ workers[w].rows # {}
  /\ outbox' = outbox \cup workers[w].rows
  /\ workers' = [workers EXCEPT ![w].rows = {}]
  /\ UNCHANGED <<lease, queue, rowCount, commits, network, receiver, submitted, faults>>

-----------------------------------------------------------------------------
SendRow(w, row) ==
  /\ IsHolder(w) /\ (ScanOutbox \/ row \in workers[w].rows)
  /\ deliveries' = deliveries \cup {row}
  /\ outbox' = IF DeleteRowAfterAck THEN outbox ELSE outbox \ {row}
  /\ UNCHANGED <<lease, queue, rowCount, workers, commits, acks, receiver, submitted, faults>>

\* A delivery stays in flight until it is lost, so it can arrive twice.
Receive(row) ==
  /\ applied' = IF Deduplicate /\ row \in seen THEN applied ELSE [applied EXCEPT ![row[1]] = @ + 1]
  /\ seen' = seen \cup {row}
  /\ acks' = acks \cup {row}
  /\ UNCHANGED <<store, workers, commits, deliveries, submitted, faults>>

DeleteRow(row) ==
  /\ acks' = acks \ {row}
  /\ outbox' = outbox \ {row}
  /\ seen' = IF RetainDedupRecord THEN seen ELSE seen \ {row}
  /\ UNCHANGED <<lease, queue, rowCount, workers, commits, deliveries, applied, submitted, faults>>

LoseMessage ==
  /\ \/ \E row \in deliveries : deliveries' = deliveries \ {row} /\ UNCHANGED acks
     \/ \E row \in acks : acks' = acks \ {row} /\ UNCHANGED deliveries
  /\ UNCHANGED <<store, workers, commits, receiver, submitted, faults>>

-----------------------------------------------------------------------------
\* Each of these steps can occur only finitely often.
StoreStep ==
  \/ ExpireAbandonedLease
  \/ \E w \in Workers : AcquireLease(w) \/ Resign(w) \/ SendCommit(w) \/ InsertRows(w)
  \/ \E commit \in commits : HandleCommit(commit)

Relay(u) == \E w \in Workers, row \in {r \in outbox : r[1] = u} : SendRow(w, row)
Deliver(u) == \E row \in {r \in deliveries : r[1] = u} : Receive(row)

Next ==
  \/ StoreStep \/ ExpireLiveLease \/ LoseMessage
  \/ \E u \in Updates : Submit(u) \/ Relay(u) \/ Deliver(u)
  \/ \E w \in Workers : Crash(w) \/ TimeOutCommit(w)
  \/ \E row \in acks : DeleteRow(row)

Spec ==
  /\ Init /\ [][Next]_vars /\ WF_vars(StoreStep)
  /\ \A u \in Updates : WF_vars(Relay(u)) /\ SF_vars(Deliver(u))

Abstract == INSTANCE ExactlyOnce
IsExactlyOnce == Abstract!Spec

\* Rows with equal serial numbers would let the receiver hide a doubled commit.
CommitIsCounted == \A u \in Updates : (rowCount[u] > 0) = (u \in submitted \ queue)
=============================================================================
