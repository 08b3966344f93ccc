-- Progress under load that never ends.
--
-- Clients queue updates and edit the document without bound. A worker takes the lease, reads the
-- document and commits the queued updates with a compare-and-swap (CAS). A relay delivers one
-- outbox row per step. With any one protocol rule off, delivery stays possible in every state, but
-- a fair behaviour postpones it forever.

const
  -- Bounds.
  WORKER_COUNT: 2;
  UPDATE_COUNT: 2;

  -- Protocol rules. Setting any one of them to false gives a livelock.
  RESPECT_LEASE: true;       -- False: two workers keep taking the lease from each other.
  ROTATE_ROWS: true;         -- False: the relay always scans from the first row, which is hot.
  LOCK_AFTER_CONFLICT: true; -- False: every retry of the CAS meets another edit.

type
  Worker: scalarset(WORKER_COUNT);
  UpdateId: 0 .. UPDATE_COUNT - 1; -- An id is used again once its update is delivered.
  UpdateStatus: enum { Delivered, Queued, InOutbox };
  WorkerPhase: enum { Standby, Reading, Committing };

var
  holder: Worker; -- Undefined while the lease is free.
  phases: array [Worker] of WorkerPhase;
  is_stale: array [Worker] of boolean; -- The document has changed since the worker read it.
  is_locked: boolean;                  -- Edits wait.
  statuses: array [UpdateId] of UpdateStatus;
  first_row: UpdateId;                 -- Where the relay's next scan begins.

startstate "idle"
begin
  clear phases;
  clear is_stale;
  is_locked := false;
  clear statuses;
  first_row := 0;
end;

-- Clients, which are not fair.

ruleset u: UpdateId do
  rule "client queues update"
    statuses[u] = Delivered
  ==> begin
    statuses[u] := Queued;
  end;
end;

rule "client edits document"
  !is_locked
==> begin
  for w: Worker do is_stale[w] := phases[w] = Committing; end;
end;

-- Workers and the relay, which do not stop while they can act.

ruleset w: Worker do
  fair rule "worker takes lease"
    phases[w] = Standby & (isundefined(holder) | !RESPECT_LEASE)
      & exists u: UpdateId do statuses[u] = Queued end
  ==> begin
    holder := w;
    phases[w] := Reading;
  end;

  fair rule "worker reads document"
    phases[w] = Reading
  ==> begin
    phases[w] := Committing;
  end;

  fair rule "store handles commit"
    phases[w] = Committing
  ==> begin
    if isundefined(holder) | holder != w then
      phases[w] := Standby;
    elsif is_stale[w] then
      cover "commit conflicts" true;
      is_locked := LOCK_AFTER_CONFLICT;
      phases[w] := Reading;
    else
      for u: UpdateId do
        if statuses[u] = Queued then statuses[u] := InOutbox; end;
      end;
      is_locked := false;
      undefine holder;
      phases[w] := Standby;
    end;
    is_stale[w] := false;
  end;
end;

fair rule "relay delivers row"
var row: UpdateId;
begin
  for offset: UpdateId do
    row := (first_row + offset) % UPDATE_COUNT;
    if statuses[row] = InOutbox then
      statuses[row] := Delivered;
      if ROTATE_ROWS then first_row := (row + 1) % UPDATE_COUNT; end;
      return;
    end;
  end;
end;

-- Properties.

ruleset u: UpdateId do
  liveness "update can still be delivered"
    statuses[u] = Delivered;

  liveness "update is eventually delivered"
    statuses[u] = Queued leadsto statuses[u] = Delivered;
end;
