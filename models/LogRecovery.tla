----------------------------- MODULE LogRecovery -----------------------------
(* The recovery rule of fleetcheck's replicated log: Raft with fixed members, *)
(* of which any may restart, and MaxFailed at a time may have an old or empty *)
(* disk. A member cannot tell whether its disk is old, so each incarnation    *)
(* (process start) begins by refusing every request.                          *)
(*                                                                            *)
(* 1. A leader admits an incarnation by committing an entry that it appended  *)
(*    after that incarnation started. An admitted member acknowledges         *)
(*    entries. Once it holds that entry it is confirmed, and votes.           *)
(* 2. A recovery term permits the running incarnations to answer it. Its      *)
(*    election and its first entry each need a recovery quorum: a majority    *)
(*    that meets every other majority even without its old disks.             *)
(* 3. The same incarnations must then still be in that term.                  *)
(* 4. After 20 s without a leader, all but MaxFailed of the incarnations that *)
(*    waited are a recovery quorum too, if none that answered a poll has a    *)
(*    longer log or a higher term than the candidate.                         *)
(*    If 2 * MaxFailed - 1 members are a majority, as with 9, this rule fails *)
(*    here: a member that answers the poll and is then late must also count   *)
(*    as failed.                                                              *)
(*                                                                            *)
(* Every request that was ever sent may arrive at any time, and many times.   *)
(* A request and its reply are one step, but the sender counts the reply      *)
(* later, when its author may have forgotten it.                              *)
(*                                                                            *)
(* Not modelled: the bootstrap, reads, writes that are not flushed yet, and   *)
(* whether a leader is ever elected.                                          *)
EXTENDS Naturals, Sequences, FiniteSets, TLC

CONSTANTS Members, MaxFailed, MaxTerm, MaxLength, MaxRestarts,
          HasTimeouts,  \* Whether rule 4 is in use.
          Defect

ASSUME 2 * MaxFailed < Cardinality(Members)
ASSUME Defect \in {
  "none",
  "raft",         \* A restarted member trusts its disk.
  "self",         \* An unconfirmed member starts an ordinary term.
  "poll",         \* The recovery quorum consists of answers to a poll, which promise nothing.
  "election",     \* Winning a recovery election confirms the voters.
  "once",         \* One reply counts, from any incarnation: no permits, and no rule 3.
  "refusal",      \* Rule 4 ignores an answer with a longer log.
  "term",         \* Rule 4 ignores an answer with a higher term.
  "timer",        \* Rule 4 also counts an incarnation that started after the 20 s.
  "incarnation",  \* A delayed admission applies to a later incarnation.
  "partial",      \* The acknowledgement of an earlier entry counts for the first entry of a term.
  "snapshot"}     \* A snapshot replaces a log that extends it.

VARIABLES
  vote, log,     \* On each member's disk. An entry is the term in which it was appended.
  confirmed,     \* The set of confirmed members.
  admission,     \* The log that an admitted member must reach, or <<>>.
  campaign,      \* Each member's role, and the replies in its term.
  permits,       \* For each recovery term, the running incarnations that may answer it.
  leaderLog,     \* For each term, its leader's log. Any prefix may be in flight.
  commitLength,  \* For each term, how much of that log its leader has committed.
  usedTerms,     \* A term has a random nonce, so no two campaigns share one.
  timeout,       \* The last poll of members that had been without a leader for 20 s.
  stale,         \* The members with an old disk that are not confirmed yet. No rule reads it.
  restartCount

disk == <<vote, log>>
status == <<confirmed, admission>>
requests == <<permits, leaderLog, commitLength, usedTerms>>
faults == <<timeout, stale, restartCount>>
vars == <<disk, status, campaign, requests, faults>>

Terms == 1..MaxTerm
MemberCount == Cardinality(Members)
Subtract(a, b) == IF a > b THEN a - b ELSE 0
Max(a, b) == IF a > b THEN a ELSE b

GetPrefix(s, length) == SubSeq(s, 1, length)
IsPrefix(s, t) == Len(s) <= Len(t) /\ GetPrefix(t, Len(s)) = s
GetLastTerm(s) == IF s = <<>> THEN 0 ELSE s[Len(s)]
IsAtLeast(s, t) == \/ GetLastTerm(s) > GetLastTerm(t)
                   \/ GetLastTerm(s) = GetLastTerm(t) /\ Len(s) >= Len(t)
GetCommittedLog(term) == GetPrefix(leaderLog[term], commitLength[term])

Follower == [
  role |-> "follower",
  isRecovering |-> FALSE,                \* The term is a recovery term, and has committed nothing.
  trusted |-> {},                        \* The members that were confirmed at the start of a recovery.
  voters |-> {},
  matchLength |-> [m \in Members |-> 0],
  startLength |-> [m \in Members |-> 0]] \* The length of the leader's log when m last started.
NoTimeout == [
  waited |-> {},      \* The incarnations that answered, and still run.
  candidates |-> {},  \* Those whose log was at least as long as that of every answer.
  term |-> 0]         \* The highest term of an answer.

-----------------------------------------------------------------------------
(* Quorums *)

IsMajority(members) == 2 * Cardinality(members) > MemberCount

\* Whether `members` meet every majority, even if `oldCount` of the unconfirmed ones have old disks.
MeetsEveryMajority(n, members, oldCount) ==
  LET trusted == members \cap campaign[n].trusted
      currentCount == Cardinality(trusted) + Subtract(Cardinality(members \ trusted), oldCount)
  IN IsMajority(members) /\ 2 * currentCount >= MemberCount

\* The 20 s may also end after the election. The first entry then needs no further poll.
IsQuorumAfterTimeout(n, members) ==
  IF campaign[n].role = "leader" THEN HasTimeouts /\ Cardinality(members) >= MemberCount - MaxFailed
  ELSE /\ n \in timeout.candidates /\ (vote[n] >= timeout.term \/ Defect = "term")
       /\ Cardinality(members \cap timeout.waited) >= MemberCount - MaxFailed

IsRecoveryQuorum(n, members) ==
  MeetsEveryMajority(n, members, MaxFailed) \/ IsQuorumAfterTimeout(n, members)

\* Rule 3. Once the replies have arrived, n asks their authors for their incarnations and terms.
\* Those that are unchanged were all in n's term when it asked, so this is evaluated at one instant.
SelectUnchanged(n, authors) ==
  IF Defect = "once" THEN authors ELSE {m \in authors \cap permits[vote[n]] : vote[m] = vote[n]}

HasQuorum(n, authors) ==
  IF campaign[n].isRecovering THEN IsRecoveryQuorum(n, SelectUnchanged(n, authors))
                              ELSE IsMajority(authors)

-----------------------------------------------------------------------------
(* Elections *)

StartTerm(n, term, permitted, isRecovering) ==
  /\ campaign[n].role # "leader" /\ term > vote[n] /\ term \notin usedTerms
  /\ usedTerms' = usedTerms \cup {term} /\ vote' = [vote EXCEPT ![n] = term]
  /\ permits' = [permits EXCEPT ![term] = permitted]
  /\ campaign' = [campaign EXCEPT ![n] =
       [Follower EXCEPT !.role = "candidate", !.voters = {n}, !.isRecovering = isRecovering,
                        !.trusted = IF isRecovering THEN confirmed ELSE {}]]
  /\ UNCHANGED <<log, status, leaderLog, commitLength, faults>>

StartOrdinaryTerm(n, term) == (n \in confirmed \/ Defect = "self") /\ StartTerm(n, term, {}, FALSE)

\* A poll tells the candidate the incarnations, and which are confirmed. An incomplete or outdated
\* poll only excludes some steps, so this one is complete and current.
StartRecoveryTerm(n, term) == Defect # "poll" /\ StartTerm(n, term, Members, TRUE)

\* A member adopts a higher term from any message. It grants its vote if Raft does and it may vote.
ReceiveVoteRequest(m, term) ==
  /\ term \in usedTerms /\ vote[m] < term
  /\ vote' = [vote EXCEPT ![m] = term]
  /\ campaign' = [n \in Members |->
       IF n = m THEN Follower
       ELSE IF /\ vote[n] = term /\ campaign[n].role = "candidate"
               /\ m \in confirmed \cup permits[term] /\ IsAtLeast(log[n], log[m])
            THEN [campaign[n] EXCEPT !.voters = @ \cup {m}]
            ELSE campaign[n]]
  /\ UNCHANGED <<log, status, requests, faults>>

\* The steps of the defect "poll". The answers are collected in `voters`.
StartPoll(n) ==
  /\ Defect = "poll" /\ campaign[n].role = "follower"
  /\ campaign' = [campaign EXCEPT ![n].role = "polling", ![n].voters = {n}, ![n].trusted = confirmed]
  /\ UNCHANGED <<disk, status, requests, faults>>

AnswerPoll(n, m) ==
  /\ campaign[n].role = "polling" /\ IsAtLeast(log[n], log[m])
  /\ campaign' = [campaign EXCEPT ![n].voters = @ \cup {m}, ![n].trusted = @ \ ({m} \ confirmed)]
  /\ UNCHANGED <<disk, status, requests, faults>>

FinishPoll(n, term) ==
  /\ campaign[n].role = "polling" /\ IsRecoveryQuorum(n, campaign[n].voters)
  /\ StartTerm(n, term, campaign[n].voters, FALSE)

-----------------------------------------------------------------------------
(* Replication *)

HasWon(n) == campaign[n].role = "candidate" /\ HasQuorum(n, campaign[n].voters)

AppendEntry(n) ==
  /\ (HasWon(n) \/ campaign[n].role = "leader") /\ Len(log[n]) < MaxLength
  /\ log' = [log EXCEPT ![n] = Append(@, vote[n])]
  /\ leaderLog' = [leaderLog EXCEPT ![vote[n]] = log'[n]]
  /\ campaign' = [campaign EXCEPT ![n].role = "leader", ![n].voters = {},
                                  ![n].matchLength[n] = Len(log'[n])]
  /\ confirmed' = confirmed \cup IF Defect = "election" THEN campaign[n].voters \cap permits[vote[n]] ELSE {}
  /\ UNCHANGED <<vote, admission, permits, commitLength, usedTerms, faults>>

\* A member stores the term of its admission before it acknowledges anything.
MayAcknowledge(m, term) ==
  \/ m \in confirmed \cup permits[term]
  \/ admission[m] # <<>> /\ GetLastTerm(admission[m]) <= term

\* A request carries a prefix of the log of the leader of `term`, which may be long gone.
AcceptPrefix(m, term, length, keepsSuffix) ==
  LET prefix == GetPrefix(leaderLog[term], length)
      isCounted == GetLastTerm(prefix) = term \/ Defect = "partial"
      matchLength == IF GetLastTerm(prefix) = term THEN length ELSE length + 1
  IN /\ vote[m] < term \/ (vote[m] = term /\ campaign[m].role # "leader")
     /\ MayAcknowledge(m, term)
     /\ vote' = [vote EXCEPT ![m] = term]
     /\ log' = [log EXCEPT ![m] = IF keepsSuffix /\ IsPrefix(prefix, @) THEN @ ELSE prefix]
     /\ campaign' = [n \in Members |->
          IF n = m THEN Follower
          ELSE IF vote[n] = term /\ campaign[n].role = "leader" /\ isCounted
               THEN [campaign[n] EXCEPT !.matchLength[m] = Max(@, matchLength)]
               ELSE campaign[n]]
     /\ UNCHANGED <<status, requests, faults>>

ReceiveEntries(m, term) == \E length \in 1..Len(leaderLog[term]) : AcceptPrefix(m, term, length, TRUE)

\* A snapshot stands for a committed prefix. `log` includes the entries that one has replaced.
ReceiveSnapshot(m, term) ==
  \E length \in 1..commitLength[term] : AcceptPrefix(m, term, length, Defect # "snapshot")

GetHolders(n, length) == {m \in Members : campaign[n].matchLength[m] >= length}

\* After a recovery's first commit, the acknowledgements that it has collected count as in Raft.
Commit(n, length) ==
  /\ campaign[n].role = "leader" /\ length \in (commitLength[vote[n]] + 1)..Len(log[n])
  /\ log[n][length] = vote[n] /\ HasQuorum(n, GetHolders(n, length))
  /\ commitLength' = [commitLength EXCEPT ![vote[n]] = length]
  /\ admission' = [m \in Members |->
       IF m \notin confirmed /\ admission[m] = <<>> /\ campaign[n].startLength[m] < length
       THEN GetPrefix(log[n], length) ELSE admission[m]]
  /\ campaign' = [campaign EXCEPT ![n].isRecovering = FALSE, ![n].trusted = {}]
  /\ UNCHANGED <<disk, confirmed, permits, leaderLog, usedTerms, faults>>

Confirm(m) ==
  /\ admission[m] # <<>> /\ IsAtLeast(log[m], admission[m])
  /\ confirmed' = confirmed \cup {m} /\ stale' = stale \ {m}
  /\ admission' = [admission EXCEPT ![m] = <<>>]
  /\ UNCHANGED <<disk, campaign, requests, timeout, restartCount>>

-----------------------------------------------------------------------------
(* Faults *)

\* An old disk holds any log that has existed, even one that was truncated since.
OldLogs == {<<>>} \cup UNION {{GetPrefix(leaderLog[term], length) : length \in 1..Len(leaderLog[term])} :
                              term \in Terms}

\* The disk gets the least possible term. ReceiveVoteRequest can then raise it.
ReplaceDisk(m) ==
  /\ Cardinality(stale \cup {m}) <= MaxFailed /\ stale' = stale \cup {m}
  /\ \E oldLog \in OldLogs :
       /\ <<oldLog, GetLastTerm(oldLog)>> # <<log[m], vote[m]>>
       /\ log' = [log EXCEPT ![m] = oldLog] /\ vote' = [vote EXCEPT ![m] = GetLastTerm(oldLog)]

\* Candidates and leaders keep the replies of the previous incarnation.
Restart(m) ==
  /\ restartCount < MaxRestarts /\ restartCount' = restartCount + 1
  /\ ReplaceDisk(m) \/ UNCHANGED <<disk, stale>>
  /\ confirmed' = IF Defect = "raft" THEN confirmed ELSE confirmed \ {m}
  /\ admission' = [admission EXCEPT ![m] = IF Defect = "incarnation" THEN @ ELSE <<>>]
  /\ permits' = IF Defect = "once" THEN permits ELSE [term \in Terms |-> permits[term] \ {m}]
  /\ campaign' = [n \in Members |->
       IF n = m THEN Follower
       ELSE [campaign[n] EXCEPT !.trusted = @ \ {m},
                                !.startLength[m] = IF campaign[n].role = "leader" THEN Len(log[n]) ELSE 0,
                                !.voters = IF campaign[n].role = "polling" THEN @ \ {m} ELSE @]]
  /\ timeout' = IF Defect = "timer" THEN timeout
                ELSE [timeout EXCEPT !.waited = @ \ {m}, !.candidates = @ \ {m}]
  /\ UNCHANGED <<leaderLog, commitLength, usedTerms>>

\* The only assumption about time: a member that does not answer this poll has failed. It may return
\* in the next step, and its requests may still arrive.
PollAfterTimeout(missing) ==
  /\ HasTimeouts /\ Cardinality(stale \cup missing) <= MaxFailed
  /\ LET waited == Members \ missing
     IN timeout' = [
          waited |-> waited,
          candidates |-> {n \in waited : Defect = "refusal" \/ \A m \in waited : IsAtLeast(log[n], log[m])},
          term |-> CHOOSE term \in {vote[m] : m \in waited} : \A m \in waited : vote[m] <= term]
  /\ UNCHANGED <<disk, status, campaign, requests, stale, restartCount>>

-----------------------------------------------------------------------------
\* Any members may have restarted already, which does not count against MaxRestarts.
Init ==
  /\ vote = [m \in Members |-> 0] /\ log = [m \in Members |-> <<>>]
  /\ confirmed \in SUBSET Members /\ admission = [m \in Members |-> <<>>]
  /\ campaign = [m \in Members |-> Follower] /\ permits = [term \in Terms |-> {}]
  /\ leaderLog = [term \in Terms |-> <<>>] /\ commitLength = [term \in Terms |-> 0]
  /\ usedTerms = {} /\ timeout = NoTimeout /\ stale = {} /\ restartCount = 0

Next ==
  \/ \E m \in Members :
       \/ \E term \in Terms : \/ StartOrdinaryTerm(m, term) \/ StartRecoveryTerm(m, term)
                              \/ ReceiveVoteRequest(m, term) \/ FinishPoll(m, term)
                              \/ ReceiveEntries(m, term) \/ ReceiveSnapshot(m, term)
       \/ \E length \in 1..MaxLength : Commit(m, length)
       \/ AppendEntry(m) \/ Confirm(m) \/ Restart(m)
       \/ StartPoll(m) \/ \E n \in Members : AnswerPoll(n, m)
  \/ \E missing \in SUBSET Members : PollAfterTimeout(missing)

Spec == Init /\ [][Next]_vars
Symmetry == Permutations(Members)

-----------------------------------------------------------------------------
(* Properties *)

NoCommitIsLost ==
  \A early, late \in Terms :
    early < late /\ commitLength[late] > 0 => IsPrefix(GetCommittedLog(early), GetCommittedLog(late))

\* This is stronger. It shows that no request conflicts with a snapshot or a commit of its receiver.
LeadersHoldEveryCommit ==
  \A early, late \in Terms :
    early < late /\ leaderLog[late] # <<>> => IsPrefix(GetCommittedLog(early), leaderLog[late])

-----------------------------------------------------------------------------
(* Witnesses: situations that the model must reach *)

HasForgottenCommit(m) == m \in stale /\ \E term \in Terms : ~IsPrefix(GetCommittedLog(term), log[m])
HasRunningLeader(term) == \E n \in Members : campaign[n].role = "leader" /\ vote[n] = term

OldDiskVotesAfterPowerLoss ==
  confirmed = {} /\ \E n \in Members : HasWon(n) /\ \E m \in campaign[n].voters : HasForgottenCommit(m)

ForgottenVoteElects ==
  \E n \in Members : /\ HasWon(n) /\ ~campaign[n].isRecovering
                     /\ ~IsMajority({m \in campaign[n].voters : vote[m] >= vote[n]})

CommitNeedsTimeout ==
  \E n \in Members :
    /\ campaign[n].role = "leader" /\ campaign[n].isRecovering
    /\ LET holders == GetHolders(n, Len(log[n]))
       IN HasQuorum(n, holders) /\ ~MeetsEveryMajority(n, holders, MaxFailed)

FormerLeaderReachesOldDisk ==
  \E m \in stale : \E early, late \in Terms :
    /\ early < late /\ commitLength[late] > 0 /\ ~HasRunningLeader(early)
    /\ log[m] # <<>> /\ log[m] = leaderLog[early] /\ ~IsPrefix(log[m], leaderLog[late])

AdmittedMemberHoldsPart ==
  \E m \in stale : log[m] # <<>> /\ log[m] # admission[m] /\ IsPrefix(log[m], admission[m])

SnapshotReplacesConflict ==
  \E m \in Members, term \in Terms :
    /\ vote[m] <= term /\ ~IsPrefix(GetCommittedLog(term), log[m])
    /\ ~IsPrefix(log[m], GetCommittedLog(term))
=============================================================================
