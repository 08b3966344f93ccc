-- Compare-and-swap (CAS) on one document, through a cache and across a failover.
--
-- Clients edit the document on the primary. A worker reads it from a cache that may be stale,
-- adds its update and writes the whole document back with a CAS. A write is acknowledged once the
-- replica has it. A failover promotes the replica and drops the unreplicated writes, so the new
-- primary uses their version numbers again. Only the pair (term, version) names one value.

const
  -- Bounds.
  EDIT_COUNT: 2;
  UPDATE_COUNT: 2;
  FAILOVER_LIMIT: 1;
  CRASH_LIMIT: 1;

  -- Protocol rules. Setting any one of them to false loses a write.
  COMPARE_VERSION_READ: true; -- False: the CAS expects the store's version at the wave's start.
  COMPARE_TERM: true;         -- False: the CAS accepts a reused version number (ABA).

  WRITE_COUNT: EDIT_COUNT + UPDATE_COUNT;

type
  WriteId: 0 .. WRITE_COUNT - 1;
  EditId: 0 .. EDIT_COUNT - 1;
  UpdateId: EDIT_COUNT .. WRITE_COUNT - 1;

  Revision: record
    term: 0 .. FAILOVER_LIMIT;
    version: 0 .. WRITE_COUNT;
  end;

  Document: record
    revision: Revision;
    contains: array [WriteId] of boolean;
  end;

  -- The author of a failed write is told so, and does not count on it.
  WriteStatus: enum { Unsent, Written, Acknowledged, Failed };
  WorkerPhase: enum { Idle, Reading, Committing };

var
  -- Durable state.
  primary: Document;
  replica: Document;
  term: 0 .. FAILOVER_LIMIT;

  -- Volatile state, which a crash clears.
  cache: Document; -- Undefined when empty.
  worker: record phase: WorkerPhase; basis: Revision; snapshot: Document; end;

  -- What the author of each write knows.
  statuses: array [WriteId] of WriteStatus;

  -- History, which only bounds read.
  crash_count: 0 .. CRASH_LIMIT;

procedure write_primary(w: WriteId);
begin
  primary.contains[w] := true;
  primary.revision.term := term;
  primary.revision.version := primary.revision.version + 1;
  statuses[w] := Written;
end;

procedure reset_worker();
begin
  undefine worker;
  worker.phase := Idle;
end;

startstate "empty document"
begin
  clear primary;
  replica := primary;
  term := 0;
  reset_worker();
  for w: WriteId do statuses[w] := Unsent; end;
  crash_count := 0;
end;

ruleset w: EditId do
  rule "client edits document"
    statuses[w] = Unsent
  ==> begin
    write_primary(w);
  end;
end;

-- Cache. An invalidation can be late by any number of steps.

rule "cache loads document"
  isundefined(cache.revision.version)
==> begin
  cache := primary;
end;

rule "cache receives invalidation"
  !isundefined(cache.revision.version) & cache != primary
==> begin
  undefine cache;
end;

-- Worker.

rule "worker begins wave"
  worker.phase = Idle & exists w: UpdateId do statuses[w] = Unsent end
==> begin
  if !COMPARE_VERSION_READ then worker.basis := primary.revision; end;
  worker.phase := Reading;
end;

rule "worker reads cache"
  worker.phase = Reading & !isundefined(cache.revision.version)
==> begin
  worker.snapshot := cache;
  if COMPARE_VERSION_READ then worker.basis := cache.revision; end;
  worker.phase := Committing;
end;

ruleset w: UpdateId do
  rule "worker commits update"
    worker.phase = Committing & statuses[w] = Unsent
  ==> begin
    if worker.basis.version != primary.revision.version then
      cover "CAS rejects stale version" true;
    elsif worker.basis.term != primary.revision.term & COMPARE_TERM then
      cover "CAS rejects reused version" true;
    else
      primary.contains := worker.snapshot.contains;
      write_primary(w);
    end;
    reset_worker();
  end;
end;

rule "worker crashes"
  crash_count < CRASH_LIMIT
==> begin
  crash_count := crash_count + 1;
  undefine cache;
  reset_worker();
end;

-- Replication.

rule "store replicates document"
  replica != primary
==> begin
  replica := primary;
  for w: WriteId do
    if statuses[w] = Written then statuses[w] := Acknowledged; end;
  end;
end;

rule "store fails over"
  term < FAILOVER_LIMIT
==> begin
  term := term + 1;
  primary := replica;
  for w: WriteId do
    if statuses[w] = Written then statuses[w] := Failed; end;
  end;
end;

-- Properties.

ruleset w: WriteId do
  invariant "document never loses a write"
    statuses[w] = Written | statuses[w] = Acknowledged -> primary.contains[w];

  invariant "failed write never reappears"
    statuses[w] = Failed -> !primary.contains[w];

  liveness "write can still finish"
    statuses[w] = Acknowledged | statuses[w] = Failed;
end;

terminal "every write has finished"
  forall w: WriteId do statuses[w] = Acknowledged | statuses[w] = Failed end;
