-- A reader that follows an append-only log with a cursor.
--
-- A writer takes the next position when its transaction begins, but its row is visible only once
-- the transaction commits, so rows appear out of order. The reader cannot tell whether an empty
-- position before a visible row belongs to a slow transaction or to an aborted one. It waits, and
-- after a timeout fills the gap with a tombstone, which makes a late commit fail and retry.

const
  -- Bounds.
  UPDATE_COUNT: 3;
  CRASH_LIMIT: 2;
  TIMEOUT_LIMIT: 1; -- Timeouts at the gap of a transaction that is still open.

  -- Protocol rules. Setting any one of them to false loses or strands an update.
  WAIT_AT_GAPS: true;  -- False: the reader takes position order for commit order.
  FENCE_GAPS: true;    -- False: the reader takes a timeout as proof of an abort.
  TIME_OUT_GAPS: true; -- False: the reader waits forever at the gap of an aborted transaction.

  POSITION_COUNT: UPDATE_COUNT + CRASH_LIMIT + TIMEOUT_LIMIT;

type
  UpdateId: 0 .. UPDATE_COUNT - 1;
  Position: 1 .. POSITION_COUNT;
  Content: enum { Empty, Row, Tombstone };
  ReaderPhase: enum { Polling, Loaded, TimedOut };

var
  -- Durable state.
  log: array [Position] of record content: Content; update: UpdateId; end;
  last_position: 0 .. POSITION_COUNT; -- A sequence, which an abort does not roll back.
  cursor: 0 .. POSITION_COUNT;

  -- Volatile state, which a crash clears.
  open_position: array [UpdateId] of Position; -- Undefined outside a transaction.
  reader: record phase: ReaderPhase; position: Position; end;

  -- History, which only properties and bounds read.
  apply_count: array [UpdateId] of 0 .. 2;
  crash_count: 0 .. CRASH_LIMIT;
  timeout_count: 0 .. TIMEOUT_LIMIT;

function has_row(u: UpdateId; start: 0 .. POSITION_COUNT): boolean;
begin
  return exists i: Position do i > start & log[i].content = Row & log[i].update = u end;
end;

function is_open(i: Position): boolean;
begin
  return exists u: UpdateId do !isundefined(open_position[u]) & open_position[u] = i end;
end;

function is_first_visible(i: Position): boolean;
begin
  return i > cursor & log[i].content != Empty
    & forall j: Position do cursor < j & j < i -> log[j].content = Empty end;
end;

procedure reset_reader();
begin
  reader.phase := Polling;
  undefine reader.position;
end;

startstate "empty log"
begin
  for i: Position do log[i].content := Empty; end;
  last_position := 0;
  cursor := 0;
  reset_reader();
  clear apply_count;
  crash_count := 0;
  timeout_count := 0;
end;

-- Writers. Each one retries its update until a commit succeeds.

ruleset u: UpdateId do
  rule "writer takes position"
    isundefined(open_position[u]) & !has_row(u, 0)
  ==> begin
    last_position := last_position + 1;
    open_position[u] := last_position;
  end;

  rule "writer commits"
    !isundefined(open_position[u])
  ==> begin
    alias entry: log[open_position[u]] do
      cover "rows commit out of order" exists i: Position do
        i > open_position[u] & log[i].content = Row
      end;
      -- Without timeouts there are no tombstones, and the run must report the stranded update.
      cover "late commit is fenced" entry.content = Tombstone | !TIME_OUT_GAPS;
      if entry.content = Empty then
        entry.content := Row;
        entry.update := u;
      end;
    end;
    undefine open_position[u];
  end;

  rule "writer crashes"
    !isundefined(open_position[u]) & crash_count < CRASH_LIMIT
  ==> begin
    crash_count := crash_count + 1;
    undefine open_position[u];
  end;
end;

-- Reader. It applies a row and moves the cursor in one transaction.

ruleset i: Position do
  rule "reader loads entry"
    reader.phase = Polling & is_first_visible(i) & (i = cursor + 1 | !WAIT_AT_GAPS)
  ==> begin
    reader.phase := Loaded;
    reader.position := i;
  end;

  rule "reader times out at gap"
    TIME_OUT_GAPS & reader.phase = Polling & i = cursor + 1 & log[i].content = Empty
      & exists j: Position do is_first_visible(j) end
      & (!is_open(i) | timeout_count < TIMEOUT_LIMIT)
  ==> begin
    if is_open(i) then timeout_count := timeout_count + 1; end;
    reader.phase := TimedOut;
    reader.position := i;
  end;
end;

rule "reader applies entry"
  reader.phase = Loaded
==> begin
  alias entry: log[reader.position] do
    if entry.content = Row then apply_count[entry.update] := apply_count[entry.update] + 1; end;
  end;
  cursor := reader.position;
  reset_reader();
end;

-- The tombstone is a conditional insert: it fails if the row has arrived since the timeout.
rule "reader closes gap"
  reader.phase = TimedOut
==> begin
  if !FENCE_GAPS then
    cursor := reader.position;
  elsif log[reader.position].content = Empty then
    log[reader.position].content := Tombstone;
  end;
  reset_reader();
end;

rule "reader crashes"
  reader.phase != Polling & crash_count < CRASH_LIMIT
==> begin
  crash_count := crash_count + 1;
  reset_reader();
end;

-- Properties.

ruleset u: UpdateId do
  invariant "committed update is never lost"
    has_row(u, 0) -> apply_count[u] > 0 | has_row(u, cursor);

  invariant "update is never applied twice"
    apply_count[u] <= 1;

  liveness "update can still be applied"
    apply_count[u] = 1;
end;

terminal "every update is committed" forall u: UpdateId do has_row(u, 0) end;
