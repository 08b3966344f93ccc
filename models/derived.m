-- Derived documents under a commit that can fail in part.
--
-- Clients queue updates to input documents and edit them directly. `total` is the sum of the
-- inputs, and `invoice` is `total` times a price. A write to a document marks the document derived
-- from it as stale. A wave applies the queued updates to a snapshot, recomputes both derived
-- documents, and commits with a compare-and-swap (CAS) per input. An input whose CAS fails is
-- skipped while the others commit, so everything computed from it has to be withdrawn.
-- There is one worker; `outbox.m` checks the lease that ensures this.

const
  -- Bounds.
  INPUT_COUNT: 2;
  UPDATE_COUNT: 2;
  EDIT_LIMIT: 2;
  CRASH_LIMIT: 1;
  PRICE: 3;

  -- Protocol rules. Setting any one of them to false leaves a derived document wrong or stale.
  WITHDRAW_DEPENDENTS: true;   -- False: `total` commits although an input write failed.
  WITHDRAW_TRANSITIVELY: true; -- False: `invoice` commits although `total` was withdrawn.
  VALIDATE_READS: true;        -- False: an input that the wave only read is not compared.
  RECOMPUTE_STALE: true;       -- False: only a queued update starts a wave.

  -- An update adds 1. An edit adds more than all updates, so that neither can mask the other.
  EDIT_AMOUNT: UPDATE_COUNT + 1;
  MAX_VALUE: UPDATE_COUNT + EDIT_LIMIT * EDIT_AMOUNT;

type
  InputId: 0 .. INPUT_COUNT - 1;
  UpdateId: 0 .. UPDATE_COUNT - 1;
  Value: 0 .. MAX_VALUE;

  Input: record version: 0 .. UPDATE_COUNT + EDIT_LIMIT; value: Value; end;
  Derived: record is_stale: boolean; value: 0 .. PRICE * MAX_VALUE; end;

  UpdateStatus: enum { Unsubmitted, Queued, Committed };
  WorkerPhase: enum { Idle, Reading, Committing };

var
  -- Durable state.
  inputs: array [InputId] of Input;
  total: Derived;
  invoice: Derived;
  updates: array [UpdateId] of record status: UpdateStatus; target: InputId; end;

  -- Volatile state, which a crash clears.
  wave: record
    phase: WorkerPhase;
    batch: array [UpdateId] of boolean;
    snapshot: array [InputId] of Input; -- Undefined until read.
    total: Value;
    invoice: 0 .. PRICE * MAX_VALUE;
  end;

  -- History, which only properties and bounds read.
  expected_values: array [InputId] of Value;
  edit_count: 0 .. EDIT_LIMIT;
  crash_count: 0 .. CRASH_LIMIT;

function sum_inputs(documents: array [InputId] of Input): Value;
var sum: Value;
begin
  sum := 0;
  for d: InputId do sum := sum + documents[d].value; end;
  return sum;
end;

function is_update_of(u: UpdateId; d: InputId): boolean;
begin
  return wave.batch[u] & updates[u].target = d;
end;

function is_written(d: InputId): boolean;
begin
  return exists u: UpdateId do is_update_of(u, d) end;
end;

function has_conflict(d: InputId): boolean;
begin
  return wave.snapshot[d].version != inputs[d].version;
end;

procedure write_input(d: InputId; value: Value);
begin
  inputs[d].version := inputs[d].version + 1;
  inputs[d].value := value;
  total.is_stale := true;
end;

procedure reset_wave();
begin
  undefine wave;
  wave.phase := Idle;
end;

startstate "empty documents"
begin
  clear inputs;
  clear total;
  clear invoice;
  for u: UpdateId do updates[u].status := Unsubmitted; end;
  reset_wave();
  clear expected_values;
  edit_count := 0;
  crash_count := 0;
end;

-- Clients.

ruleset d: InputId do
  ruleset u: UpdateId do
    rule "client queues update"
      updates[u].status = Unsubmitted & (u = 0 | updates[u - 1].status != Unsubmitted)
    ==> begin
      updates[u].status := Queued;
      updates[u].target := d;
    end;
  end;

  rule "client edits input"
    edit_count < EDIT_LIMIT
  ==> begin
    edit_count := edit_count + 1;
    expected_values[d] := expected_values[d] + EDIT_AMOUNT;
    write_input(d, inputs[d].value + EDIT_AMOUNT);
  end;
end;

-- Waves.

rule "worker begins wave"
  wave.phase = Idle & (exists u: UpdateId do updates[u].status = Queued end
    | (RECOMPUTE_STALE & (total.is_stale | invoice.is_stale)))
==> begin
  for u: UpdateId do wave.batch[u] := updates[u].status = Queued; end;
  wave.phase := Reading;
end;

ruleset d: InputId do
  rule "worker reads input"
    wave.phase = Reading & isundefined(wave.snapshot[d].version)
  ==> begin
    wave.snapshot[d] := inputs[d];
  end;
end;

rule "worker computes writes"
  wave.phase = Reading & forall d: InputId do !isundefined(wave.snapshot[d].version) end
==> begin
  for u: UpdateId do
    if wave.batch[u] then
      alias value: wave.snapshot[updates[u].target].value do value := value + 1; end;
    end;
  end;
  wave.total := sum_inputs(wave.snapshot);
  wave.invoice := PRICE * wave.total;
  wave.phase := Committing;
end;

-- One store transaction. The updates of a skipped input stay queued.
rule "store handles commit"
  wave.phase = Committing
==> var is_total_valid: boolean; begin
  cover "commit fails in part" exists d: InputId do is_written(d) & has_conflict(d) end
    & exists d: InputId do is_written(d) & !has_conflict(d) end;

  is_total_valid := true;
  for d: InputId do
    if has_conflict(d) then
      if is_written(d) ? WITHDRAW_DEPENDENTS : VALIDATE_READS then is_total_valid := false; end;
    elsif is_written(d) then
      write_input(d, wave.snapshot[d].value);
      for u: UpdateId do
        if is_update_of(u, d) then
          updates[u].status := Committed;
          expected_values[d] := expected_values[d] + 1;
        end;
      end;
    end;
  end;

  if is_total_valid then
    total.value := wave.total;
    total.is_stale := false;
    invoice.is_stale := true;
  end;
  if is_total_valid | !WITHDRAW_TRANSITIVELY then
    invoice.value := wave.invoice;
    invoice.is_stale := false;
  end;
  reset_wave();
end;

rule "worker crashes and restarts"
  wave.phase != Idle & crash_count < CRASH_LIMIT
==> begin
  crash_count := crash_count + 1;
  reset_wave();
end;

-- Properties.

ruleset d: InputId do
  invariant "input never loses or doubles a write"
    inputs[d].value = expected_values[d];
end;

invariant "total matches its inputs unless it is stale"
  total.is_stale | total.value = sum_inputs(inputs);

invariant "invoice matches its total unless it is stale"
  invoice.is_stale | invoice.value = PRICE * total.value;

liveness "derived documents can still catch up"
  !total.is_stale & !invoice.is_stale & forall u: UpdateId do updates[u].status = Committed end;

terminal "every update is committed" forall u: UpdateId do updates[u].status = Committed end;
