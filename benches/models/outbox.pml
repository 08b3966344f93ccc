/*
 * Promela twin of models/outbox.m with every protocol rule true, for timing Spin.
 *
 * One process holds one d_step per Murphi rule instance, so Spin stores exactly the Murphi
 * states. The value 0 stands for "undefined" wherever another variable already implies that.
 * Macros unroll the rulesets and quantifiers. Override a bound with `spin -DNAME=VALUE`.
 */

#ifndef PROCESS_COUNT
#define PROCESS_COUNT 3
#endif
#ifndef DOCUMENT_COUNT
#define DOCUMENT_COUNT 4
#endif
#ifndef UPDATE_COUNT
#define UPDATE_COUNT 2
#endif
#ifndef CRASH_LIMIT
#define CRASH_LIMIT 1
#endif
#ifndef TIMEOUT_LIMIT
#define TIMEOUT_LIMIT 1
#endif
#define HOLDER_LIMIT 2
#define EDIT_LIMIT 1

#if CRASH_LIMIT > 3 || TIMEOUT_LIMIT > 3
#error "CRASH_LIMIT and TIMEOUT_LIMIT must be at most 3"
#endif

#if PROCESS_COUNT == 2
#define EACH_PROCESS(M) M(0) M(1)
#elif PROCESS_COUNT == 3
#define EACH_PROCESS(M) M(0) M(1) M(2)
#else
#error "PROCESS_COUNT must be 2 or 3"
#endif

#if DOCUMENT_COUNT == 2
#define EACH_INPUT(M, a) M(a, 0)
#define EACH_DOCUMENT(M, a) M(a, 0) M(a, 1)
#elif DOCUMENT_COUNT == 4
#define EACH_INPUT(M, a) M(a, 0) M(a, 1) M(a, 2)
#define EACH_DOCUMENT(M, a) M(a, 0) M(a, 1) M(a, 2) M(a, 3)
#else
#error "DOCUMENT_COUNT must be 2 or 4"
#endif

#if UPDATE_COUNT == 1
#define EACH_UPDATE(M, a, b) M(a, b, 0)
#elif UPDATE_COUNT == 2
#define EACH_UPDATE(M, a, b) M(a, b, 0) M(a, b, 1)
#else
#error "UPDATE_COUNT must be 1 or 2"
#endif

#define Unsubmitted 0
#define Queued 1
#define Committed 2

#define Standby 0
#define Down 1
#define Idle 2
#define Reading 3
#define Committing 4
#define Accepted 5
#define Fenced 6

#define Scanning 1
#define Loaded 2
#define Waiting 3
#define Acknowledged 4

/* A document is one byte, which keeps the state vector short: value, version, and a bit that
 * marks a snapshot as read. */
#define VALUE(document) (document & 7)
#define VERSION(document) (document & 56)
#define ONE_VERSION 8
#define READ_BIT 64

typedef Update {
  unsigned status : 2;
  unsigned target : 2;
  unsigned outbox : 1;
  unsigned dedup_record : 1;
  unsigned delivery_in_flight : 1;
  unsigned ack_in_flight : 1;
  unsigned commit_count : 2;
  unsigned delivery_count : 2
}

typedef Process {
  unsigned phase : 3;
  unsigned token : 3;
  unsigned batch : 2; /* One bit per update. */
  unsigned relay_phase : 3;
  unsigned relay_update : 1;
  byte snapshot[DOCUMENT_COUNT]
}

/* The wave of this extra process is the delayed commit. */
#define DELAYED PROCESS_COUNT

Update updates[UPDATE_COUNT];
Process processes[PROCESS_COUNT + 1];
byte documents[DOCUMENT_COUNT];
bit is_lease_held;
unsigned lease_epoch : 3;
unsigned edited_documents : 4; /* One bit per document, as EDIT_LIMIT is 1. */
unsigned crash_count : 2;
unsigned timeout_count : 2;

#define IS_CURRENT(p) (is_lease_held && processes[p].token == lease_epoch)
#define IN_BATCH(p, u) (processes[p].batch & (1 << u))
#define OR_CURRENT(p) || processes[p].token == lease_epoch
#define PLUS_HOLDER(p) + (processes[p].token != 0)
#define OR_QUEUED_BIT(a, b, u) | ((updates[u].status == Queued) << u)
#define QUEUED_BITS (0 EACH_UPDATE(OR_QUEUED_BIT, 0, 0))
#define OR_TOUCHES(p, d, u) \
  || (IN_BATCH(p, u) && (updates[u].target == d || updates[u].target + 1 == d))
#define IS_UNREAD(p, d) (processes[p].snapshot[d] == 0 && (0 EACH_UPDATE(OR_TOUCHES, p, d)))
#define AND_READ(p, d) && !IS_UNREAD(p, d)
#define AND_READ_BEFORE(p, d, earlier) && (earlier >= d || !IS_UNREAD(p, earlier))
#define ARE_EARLIER_READ(p, d) \
  (1 AND_READ_BEFORE(p, d, 0) AND_READ_BEFORE(p, d, 1) AND_READ_BEFORE(p, d, DOCUMENT_COUNT - 2))

#define CLEAR_SNAPSHOT(p, d) processes[p].snapshot[d] = 0;
#define DELAY_SNAPSHOT(p, d) processes[DELAYED].snapshot[d] = processes[p].snapshot[d];
#define COMPUTE_WRITE(p, b, u) \
  if :: IN_BATCH(p, u) -> processes[p].snapshot[updates[u].target]++ :: else fi;
#define COMMIT_UPDATE(p, d, u) \
  if \
  :: IN_BATCH(p, u) && updates[u].target == d -> \
    updates[u].status = Committed; updates[u].commit_count++; updates[u].outbox = 1 \
  :: else \
  fi;
#define COMMIT_DOCUMENT(p, d) \
  if \
  :: processes[p].snapshot[d] && VERSION(processes[p].snapshot[d]) == VERSION(documents[d]) -> \
    documents[d] = processes[p].snapshot[d] - READ_BIT + ONE_VERSION; \
    EACH_UPDATE(COMMIT_UPDATE, p, d) \
  :: else \
  fi;

inline clear_wave(p) {
  processes[p].batch = 0;
  EACH_DOCUMENT(CLEAR_SNAPSHOT, p)
}

inline set_relay(p, next_phase, next_update) {
  processes[p].relay_phase = next_phase;
  processes[p].relay_update = next_update
}

inline resign(p, next_phase) {
  clear_wave(p);
  set_relay(p, 0, 0);
  processes[p].token = 0;
  processes[p].phase = next_phase
}

inline delay_commit(p) {
  processes[DELAYED].token = processes[p].token;
  processes[DELAYED].batch = processes[p].batch;
  EACH_DOCUMENT(DELAY_SNAPSHOT, p)
}

inline apply_commit(p) {
  EACH_DOCUMENT(COMMIT_DOCUMENT, p)
}

#define QUEUE_RULE(b, d, u) \
  :: d_step { \
    updates[u].status == Unsubmitted && (u == 0 || updates[0].status != Unsubmitted) -> \
    updates[u].status = Queued; updates[u].target = d }

#define CLIENT_RULES(a, d) \
  EACH_UPDATE(QUEUE_RULE, 0, d) \
  :: d_step { edited_documents == 0 -> \
    documents[d] = documents[d] + ONE_VERSION + 1; edited_documents = 1 << d }

#define READ_RULE(p, d) \
  :: d_step { processes[p].phase == Reading && IS_UNREAD(p, d) && ARE_EARLIER_READ(p, d) -> \
    processes[p].snapshot[d] = documents[d] + READ_BIT }

#define IS_RELAYING(p, u, expected_phase) \
  (processes[p].relay_phase == expected_phase && processes[p].relay_update == u)

#define RELAY_RULES(p, b, u) \
  :: d_step { processes[p].relay_phase == Scanning && updates[u].outbox -> \
    set_relay(p, Loaded, u) } \
  :: d_step { IS_RELAYING(p, u, Loaded) -> \
    updates[u].delivery_in_flight = 1; processes[p].relay_phase = Waiting } \
  :: d_step { IS_RELAYING(p, u, Waiting) && updates[u].ack_in_flight -> \
    updates[u].ack_in_flight = 0; processes[p].relay_phase = Acknowledged } \
  :: d_step { IS_RELAYING(p, u, Waiting) -> set_relay(p, Scanning, 0) } \
  :: d_step { IS_RELAYING(p, u, Acknowledged) -> updates[u].outbox = 0; set_relay(p, Scanning, 0) }

/* PROCESS_RULES uses this, and EACH_PROCESS cannot expand inside itself. */
#if PROCESS_COUNT == 2
#define HOLDER_COUNT (0 PLUS_HOLDER(0) PLUS_HOLDER(1))
#else
#define HOLDER_COUNT (0 PLUS_HOLDER(0) PLUS_HOLDER(1) PLUS_HOLDER(2))
#endif

#define PROCESS_RULES(p) \
  :: d_step { IS_CURRENT(p) && timeout_count < TIMEOUT_LIMIT -> \
    timeout_count++; is_lease_held = 0 } \
  :: d_step { processes[p].phase == Standby && !is_lease_held && HOLDER_COUNT < HOLDER_LIMIT -> \
    is_lease_held = 1; lease_epoch++; processes[p].token = lease_epoch; \
    processes[p].phase = Idle; set_relay(p, Scanning, 0) } \
  :: d_step { processes[p].phase == Idle && !IS_CURRENT(p) -> resign(p, Standby) } \
  :: d_step { processes[p].phase == Idle && QUEUED_BITS -> \
    processes[p].batch = QUEUED_BITS; processes[p].phase = Reading } \
  EACH_DOCUMENT(READ_RULE, p) \
  :: d_step { processes[p].phase == Reading EACH_DOCUMENT(AND_READ, p) -> \
    EACH_UPDATE(COMPUTE_WRITE, p, 0) processes[p].phase = Committing } \
  :: d_step { processes[p].phase == Committing -> \
    if \
    :: IS_CURRENT(p) -> apply_commit(p); processes[p].phase = Accepted \
    :: else -> processes[p].phase = Fenced \
    fi; \
    clear_wave(p) } \
  :: d_step { processes[p].phase == Accepted -> processes[p].phase = Idle } \
  :: d_step { processes[p].phase == Fenced -> resign(p, Standby) } \
  :: d_step { \
    processes[p].phase == Committing && !processes[DELAYED].token \
      && timeout_count < TIMEOUT_LIMIT -> \
    timeout_count++; delay_commit(p); resign(p, Standby) } \
  :: d_step { processes[p].phase != Down && crash_count < CRASH_LIMIT -> \
    crash_count++; \
    if :: processes[p].phase == Committing && !processes[DELAYED].token -> delay_commit(p) \
    :: else fi; \
    resign(p, Down) } \
  :: d_step { processes[p].phase == Down -> processes[p].phase = Standby } \
  EACH_UPDATE(RELAY_RULES, p, 0)

#define RECEIVER_RULES(a, b, u) \
  :: d_step { updates[u].delivery_in_flight -> \
    if \
    :: !updates[u].dedup_record -> updates[u].dedup_record = 1; updates[u].delivery_count++ \
    :: else \
    fi; \
    updates[u].ack_in_flight = 1 } \
  :: d_step { updates[u].delivery_in_flight -> updates[u].delivery_in_flight = 0 } \
  :: d_step { updates[u].ack_in_flight -> updates[u].ack_in_flight = 0 }

#define AND_UPDATE_IS_SAFE(a, b, u) \
  && updates[u].commit_count <= 1 && updates[u].delivery_count <= 1 \
  && (updates[u].status == Committed \
    -> (updates[u].outbox || updates[u].delivery_count || updates[u].delivery_in_flight) \
    : !updates[u].delivery_count)
#define PLUS_COMMITTED(a, d, u) + (updates[u].status == Committed && updates[u].target == d)
#define AND_DOCUMENT_IS_SAFE(a, d) \
  && VALUE(documents[d]) == ((edited_documents >> d) & 1) EACH_UPDATE(PLUS_COMMITTED, 0, d)

active proctype outbox_model() {
  do
  EACH_INPUT(CLIENT_RULES, 0)
  :: d_step { is_lease_held && !(0 EACH_PROCESS(OR_CURRENT)) -> is_lease_held = 0 }
  EACH_PROCESS(PROCESS_RULES)
  :: d_step {
    processes[DELAYED].token ->
    if :: IS_CURRENT(DELAYED) -> apply_commit(DELAYED) :: else fi;
    clear_wave(DELAYED);
    processes[DELAYED].token = 0
  }
  EACH_UPDATE(RECEIVER_RULES, 0, 0)
  /* As a guard, the invariants are evaluated once per state and add no transition. */
  :: !(1 EACH_UPDATE(AND_UPDATE_IS_SAFE, 0, 0) EACH_DOCUMENT(AND_DOCUMENT_IS_SAFE, 0)) ->
    assert(false)
  od
}
