-- Transactional outbox with lease fencing and per-document compare-and-swap (CAS).
--
-- Clients queue updates and edit documents directly. A process that holds the lease runs a wave:
-- it picks the queued updates, reads their documents, computes writes and commits them. A commit
-- inserts one outbox row per update. A holder relays rows to the receiver over a network that
-- loses, duplicates and reorders messages, and deletes a row after its acknowledgement.
-- Each rule is one atomic step, and a process can crash between any two steps.
--
-- Only the steps that eventual delivery needs are fair: a process that can act does not stop.
-- Two need strong fairness: a relay's scans do not skip a row forever, and the network does not drop
-- every copy of a delivery. Clients, crashes, timeouts, drops and acknowledgements are not fair.
--
-- A cover that is never hit fails the run, so a bound too small to reach a fault cannot pass. The
-- covers need PROCESS_COUNT >= 2, HOLDER_LIMIT >= 2, EDIT_LIMIT >= 1 and TIMEOUT_LIMIT >= 1.

const
  -- Bounds.
  PROCESS_COUNT: 3;
  DOCUMENT_COUNT: 4;
  HOLDER_LIMIT: 2;  -- Processes that believe at the same time that they hold the lease.
  UPDATE_COUNT: 2;
  EDIT_LIMIT: 1;
  CRASH_LIMIT: 1;
  TIMEOUT_LIMIT: 1; -- Commit timeouts plus expiries of a live holder's lease.

  -- Protocol rules. Setting any one of them to false breaks exactly-once delivery.
  FENCE_COMMITS: true;
  COMPARE_VERSIONS: true;
  REQUEUE_ON_CONFLICT: true;
  RESIGN_ON_TIMEOUT: true;
  INSERT_ROW_IN_COMMIT: true;
  DELETE_ROW_AFTER_ACK: true;
  DEDUPLICATE: true;
  RETAIN_DEDUP_RECORD: true;
  RETAIN_AGED_RECORDS: true;
  SCAN_OUTBOX: true;

  MAX_EPOCH: 1 + CRASH_LIMIT + TIMEOUT_LIMIT;
  MAX_VALUE: 2 * UPDATE_COUNT + EDIT_LIMIT;
  MAX_VERSION: 2 * (UPDATE_COUNT + EDIT_LIMIT);

type
  Process: scalarset(PROCESS_COUNT);
  DocumentId: 0 .. DOCUMENT_COUNT - 1;
  InputId: 0 .. DOCUMENT_COUNT - 2; -- Clients write every document but the last.
  UpdateId: 0 .. UPDATE_COUNT - 1;
  Epoch: 0 .. MAX_EPOCH;
  Value: 0 .. MAX_VALUE;

  -- Every update and edit increments value, so a lost or doubled one changes it.
  Document: record
    version: 0 .. MAX_VERSION;
    value: Value;
  end;

  Wave: record
    token: Epoch;
    batch: array [UpdateId] of boolean;
    snapshot: array [DocumentId] of Document; -- Undefined until read.
  end;

  UpdateStatus: enum { Unsubmitted, Queued, Committed };
  WorkerPhase: enum { Down, Standby, Idle, Reading, Committing, Accepted, Fenced };
  RelayPhase: enum { Scanning, Loaded, Waiting, Acknowledged };

var
  -- Durable state of the source space.
  lease: record held: boolean; epoch: Epoch; end;
  documents: array [DocumentId] of Document;
  updates: array [UpdateId] of record status: UpdateStatus; target: InputId; end;
  outbox: array [UpdateId] of boolean;

  -- Durable state of the receiver.
  dedup_record: array [UpdateId] of boolean;

  -- Volatile state, which a crash clears.
  workers: array [Process] of record phase: WorkerPhase; wave: Wave; end;
  relays: array [Process] of record phase: RelayPhase; update: UpdateId; end;
  row_author: array [UpdateId] of Process; -- Used only when a protocol rule is false.

  -- Messages in flight, which outlive their sender.
  delayed_commit: Wave;
  delivery_in_flight: array [UpdateId] of boolean;
  ack_in_flight: array [UpdateId] of boolean;

  -- History, which only properties and bounds read.
  commit_count: array [UpdateId] of 0 .. 2;
  delivery_count: array [UpdateId] of 0 .. 2;
  edit_count: array [DocumentId] of 0 .. EDIT_LIMIT;
  crash_count: 0 .. CRASH_LIMIT;
  timeout_count: 0 .. TIMEOUT_LIMIT;

function has_token(p: Process): boolean;
begin
  return !isundefined(workers[p].wave.token);
end;

function is_lease_current(token: Epoch): boolean;
begin
  return lease.held & lease.epoch = token;
end;

function count_holders(): 0 .. PROCESS_COUNT;
var total: 0 .. PROCESS_COUNT;
begin
  total := 0;
  for p: Process do
    if has_token(p) then total := total + 1; end;
  end;
  return total;
end;

function count_edits(): 0 .. EDIT_LIMIT;
var total: 0 .. EDIT_LIMIT;
begin
  total := 0;
  for d: DocumentId do total := total + edit_count[d]; end;
  return total;
end;

function get_expected_value(d: DocumentId): Value;
var total: Value;
begin
  total := edit_count[d];
  for u: UpdateId do
    if updates[u].status = Committed & updates[u].target = d then total := total + 1; end;
  end;
  return total;
end;

-- Document d + 1 is derived from document d, so a wave reads and rewrites both, in that order.
function is_unread(p: Process; d: DocumentId): boolean;
begin
  return isundefined(workers[p].wave.snapshot[d].version) & exists u: UpdateId do
    workers[p].wave.batch[u] & (updates[u].target = d | updates[u].target + 1 = d)
  end;
end;

procedure clear_wave(p: Process);
begin
  undefine workers[p].wave.batch;
  undefine workers[p].wave.snapshot;
end;

procedure resign(p: Process);
begin
  undefine workers[p].wave;
  undefine relays[p];
  workers[p].phase := Standby;
end;

procedure reset_relay(p: Process);
begin
  relays[p].phase := Scanning;
  undefine relays[p].update;
end;

-- One store transaction. A document whose CAS fails is skipped and its updates stay queued.
procedure apply_commit(var wave: Wave);
var written: boolean;
begin
  for d: DocumentId do
    if !isundefined(wave.snapshot[d].version) then
      written := !COMPARE_VERSIONS | wave.snapshot[d].version = documents[d].version;
      cover "CAS conflict" !written;
      if written then
        documents[d].version := documents[d].version + 1;
        documents[d].value := wave.snapshot[d].value;
      end;
      for u: UpdateId do
        if wave.batch[u] & updates[u].target = d & (written | !REQUEUE_ON_CONFLICT) then
          updates[u].status := Committed;
          commit_count[u] := commit_count[u] + 1;
          if INSERT_ROW_IN_COMMIT then outbox[u] := true; end;
        end;
      end;
    end;
  end;
end;

startstate "empty space"
begin
  lease.held := false;
  lease.epoch := 0;
  for d: DocumentId do
    documents[d].version := 0;
    documents[d].value := 0;
    edit_count[d] := 0;
  end;
  for u: UpdateId do
    updates[u].status := Unsubmitted;
    outbox[u] := false;
    dedup_record[u] := false;
    delivery_in_flight[u] := false;
    ack_in_flight[u] := false;
    commit_count[u] := 0;
    delivery_count[u] := 0;
  end;
  for p: Process do workers[p].phase := Standby; end;
  crash_count := 0;
  timeout_count := 0;
end;

-- Clients.

ruleset u: UpdateId; d: InputId do
  rule "client queues update"
    updates[u].status = Unsubmitted & (u = 0 | updates[u - 1].status != Unsubmitted)
  ==> begin
    updates[u].status := Queued;
    updates[u].target := d;
  end;
end;

ruleset d: InputId do
  rule "client edits document"
    count_edits() < EDIT_LIMIT
  ==> begin
    documents[d].version := documents[d].version + 1;
    documents[d].value := documents[d].value + 1;
    edit_count[d] := edit_count[d] + 1;
  end;
end;

-- Lease.

fair rule "abandoned lease expires"
  lease.held & !exists p: Process do has_token(p) & workers[p].wave.token = lease.epoch end
==> begin
  lease.held := false;
end;

ruleset p: Process do
  rule "lease expires under its holder"
    has_token(p) & is_lease_current(workers[p].wave.token) & timeout_count < TIMEOUT_LIMIT
  ==> begin
    timeout_count := timeout_count + 1;
    lease.held := false;
  end;

  fair rule "worker acquires lease"
    workers[p].phase = Standby & !lease.held & count_holders() < HOLDER_LIMIT
  ==> begin
    cover "lease takeover" count_holders() > 0;
    lease.held := true;
    lease.epoch := lease.epoch + 1;
    workers[p].wave.token := lease.epoch;
    workers[p].phase := Idle;
    reset_relay(p);
  end;

  rule "lease renewal fails"
    workers[p].phase = Idle & !is_lease_current(workers[p].wave.token)
  ==> begin
    resign(p);
  end;
end;

-- Waves.

ruleset p: Process do
  fair rule "worker begins wave"
    workers[p].phase = Idle & exists u: UpdateId do updates[u].status = Queued end
  ==> begin
    for u: UpdateId do workers[p].wave.batch[u] := updates[u].status = Queued; end;
    workers[p].phase := Reading;
  end;

  ruleset d: DocumentId do
    fair rule "worker reads document"
      workers[p].phase = Reading & is_unread(p, d)
        & forall earlier: DocumentId do earlier < d -> !is_unread(p, earlier) end
    ==> begin
      workers[p].wave.snapshot[d] := documents[d];
    end;
  end;

  fair rule "worker computes writes and sends commit"
    workers[p].phase = Reading & forall d: DocumentId do !is_unread(p, d) end
  ==> begin
    for u: UpdateId do
      if workers[p].wave.batch[u] then
        alias value: workers[p].wave.snapshot[updates[u].target].value do
          value := value + 1;
        end;
      end;
    end;
    workers[p].phase := Committing;
  end;

  fair rule "store handles commit"
    workers[p].phase = Committing
  ==> begin
    if is_lease_current(workers[p].wave.token) | !FENCE_COMMITS then
      apply_commit(workers[p].wave);
      if !INSERT_ROW_IN_COMMIT | !SCAN_OUTBOX then
        for u: UpdateId do
          if workers[p].wave.batch[u] & updates[u].status = Committed then row_author[u] := p; end;
        end;
      end;
      workers[p].phase := Accepted;
    else
      cover "fenced commit" true;
      workers[p].phase := Fenced;
    end;
    clear_wave(p);
  end;

  fair rule "worker receives acceptance"
    workers[p].phase = Accepted
  ==> begin
    if !INSERT_ROW_IN_COMMIT then
      for u: UpdateId do
        if !isundefined(row_author[u]) & row_author[u] = p then
          outbox[u] := true;
          undefine row_author[u];
        end;
      end;
    end;
    workers[p].phase := Idle;
  end;

  fair rule "worker receives rejection"
    workers[p].phase = Fenced
  ==> begin
    resign(p);
  end;

  rule "commit times out"
    workers[p].phase = Committing & isundefined(delayed_commit.token)
      & timeout_count < TIMEOUT_LIMIT
  ==> begin
    timeout_count := timeout_count + 1;
    delayed_commit := workers[p].wave;
    if RESIGN_ON_TIMEOUT then
      resign(p);
    else
      clear_wave(p);
      workers[p].phase := Idle;
    end;
  end;
end;

rule "store handles delayed commit"
  !isundefined(delayed_commit.token)
==> begin
  if is_lease_current(delayed_commit.token) | !FENCE_COMMITS then apply_commit(delayed_commit); end;
  undefine delayed_commit;
end;

-- Crashes.

ruleset p: Process do
  rule "process crashes"
    workers[p].phase != Down & crash_count < CRASH_LIMIT
  ==> begin
    crash_count := crash_count + 1;
    if workers[p].phase = Committing & isundefined(delayed_commit.token) then
      delayed_commit := workers[p].wave;
    end;
    undefine workers[p].wave;
    workers[p].phase := Down;
    undefine relays[p];
    if !INSERT_ROW_IN_COMMIT | !SCAN_OUTBOX then
      for u: UpdateId do
        if !isundefined(row_author[u]) & row_author[u] = p then undefine row_author[u]; end;
      end;
    end;
  end;

  fair rule "process restarts"
    workers[p].phase = Down
  ==> begin
    workers[p].phase := Standby;
  end;
end;

-- Relays.

ruleset p: Process; u: UpdateId do
  alias relay: relays[p] do
    strong fair rule "relay loads row"
      !isundefined(relay.phase) & relay.phase = Scanning & outbox[u]
        & (SCAN_OUTBOX | (!isundefined(row_author[u]) & row_author[u] = p))
    ==> begin
      relay.phase := Loaded;
      relay.update := u;
    end;

    fair rule "relay sends delivery"
      !isundefined(relay.update) & relay.update = u & relay.phase = Loaded
    ==> begin
      delivery_in_flight[u] := true;
      if !DELETE_ROW_AFTER_ACK then outbox[u] := false; end;
      relay.phase := Waiting;
    end;

    rule "relay receives acknowledgement"
      !isundefined(relay.update) & relay.update = u & relay.phase = Waiting & ack_in_flight[u]
    ==> begin
      ack_in_flight[u] := false;
      relay.phase := Acknowledged;
    end;

    fair rule "relay stops waiting"
      !isundefined(relay.update) & relay.update = u & relay.phase = Waiting
    ==> begin
      reset_relay(p);
    end;

    fair rule "relay deletes row"
      !isundefined(relay.update) & relay.update = u & relay.phase = Acknowledged
    ==> begin
      outbox[u] := false;
      if !RETAIN_DEDUP_RECORD then dedup_record[u] := false; end;
      reset_relay(p);
    end;
  end;
end;

-- Receiver and network. A delivery stays in flight until it is dropped, so it can arrive twice.

ruleset u: UpdateId do
  strong fair rule "receiver handles delivery"
    delivery_in_flight[u]
  ==> begin
    cover "suppressed duplicate" dedup_record[u] & DEDUPLICATE;
    if !dedup_record[u] | !DEDUPLICATE then
      dedup_record[u] := true;
      delivery_count[u] := delivery_count[u] + 1;
    end;
    ack_in_flight[u] := true;
  end;

  rule "network drops delivery"
    delivery_in_flight[u]
  ==> begin
    delivery_in_flight[u] := false;
  end;

  rule "network drops acknowledgement"
    ack_in_flight[u]
  ==> begin
    ack_in_flight[u] := false;
  end;
end;

-- The receiver takes an old space with an empty outbox as proof that no duplicate is in flight.
rule "receiver compacts aged records"
  !RETAIN_AGED_RECORDS & lease.epoch = MAX_EPOCH
    & documents[DOCUMENT_COUNT - 1].version > UPDATE_COUNT
    & forall u: UpdateId do updates[u].status = Committed & !outbox[u] end
==> begin
  for u: UpdateId do dedup_record[u] := false; end;
end;

-- Properties.

ruleset u: UpdateId do
  invariant "update is never committed twice"
    commit_count[u] <= 1;

  invariant "update is never delivered twice"
    delivery_count[u] <= 1;

  invariant "only a committed update is delivered"
    delivery_count[u] > 0 -> updates[u].status = Committed;

  invariant "committed update is never lost"
    updates[u].status = Committed ->
      outbox[u] | delivery_count[u] > 0 | delivery_in_flight[u]
        | (!INSERT_ROW_IN_COMMIT & !isundefined(row_author[u]));
end;

ruleset d: DocumentId do
  invariant "document never loses a write"
    documents[d].value >= get_expected_value(d);

  invariant "document never doubles a write"
    documents[d].value <= get_expected_value(d);
end;

-- The bounds end every run. Whether the updates were delivered by then is for liveness to judge.
terminal "every update is committed" forall u: UpdateId do updates[u].status = Committed end;

cover "full delivery" forall u: UpdateId do delivery_count[u] = 1 & !outbox[u] end;

ruleset u: UpdateId do
  liveness "update can still be delivered"
    delivery_count[u] = 1 & !outbox[u];

  liveness "update is eventually delivered"
    updates[u].status = Queued leadsto delivery_count[u] = 1;

  -- Without this, "update is never committed twice" would hold if nothing counted the commits.
  invariant "commit is counted"
    (commit_count[u] > 0) = (updates[u].status = Committed);
end;

ruleset p: Process do
  invariant "only a holder relays"
    !isundefined(relays[p].phase) -> !isundefined(workers[p].wave.token);
end;
