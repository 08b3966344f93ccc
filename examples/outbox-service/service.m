-- The outbox service in src/. Each rule is one of its transactions, except for the crash.
--
-- Clients queue deposits of 1. The worker that holds the lease reads the balance, computes the new
-- one, and commits it with an outbox row. It then relays the row to a receiver and deletes it.
-- The model has no clock, so a worker may take the lease from another at any time.

const
  WORKER_COUNT: 2;
  DEPOSIT_COUNT: 2;
  MAX_EPOCH: 3;
  FENCE_COMMITS: true;

type
  Worker: 0 .. WORKER_COUNT - 1;
  Deposit: 0 .. DEPOSIT_COUNT - 1;
  Balance: 0 .. DEPOSIT_COUNT + 1;
  Phase: enum { Standby, Idle, Computing, Sending, Acknowledged };

var
  -- The database.
  epoch: 0 .. MAX_EPOCH;
  balance: Balance;
  deposits: array [Deposit] of enum { Unsubmitted, Queued, Applied };
  outbox: array [Deposit] of boolean;
  delivered: array [Deposit] of boolean;

  -- The memory of the processes.
  workers: array [Worker] of record
    phase: Phase;
    token: 1 .. MAX_EPOCH;
    deposit: Deposit;
    snapshot: Balance;
  end;

procedure stand_by(w: Worker);
begin
  undefine workers[w];
  workers[w].phase := Standby;
end;

procedure finish_task(w: Worker);
begin
  workers[w].phase := Idle;
  undefine workers[w].deposit;
  undefine workers[w].snapshot;
end;

function count_applied(): Balance;
var total: Balance;
begin
  total := 0;
  for d: Deposit do
    if deposits[d] = Applied then total := total + 1; end;
  end;
  return total;
end;

startstate "empty database" begin
  epoch := 0;
  balance := 0;
  clear deposits;
  clear outbox;
  clear delivered;
  for w: Worker do stand_by(w); end;
end;

ruleset d: Deposit do
  rule "client queues deposit" deposits[d] = Unsubmitted ==> begin
    deposits[d] := Queued;
  end;
end;

ruleset w: Worker do alias worker: workers[w] do
  fair rule "worker acquires lease" worker.phase = Standby & epoch < MAX_EPOCH ==> begin
    epoch := epoch + 1;
    worker.phase := Idle;
    worker.token := epoch;
  end;

  fair rule "worker is fenced"
    (worker.phase = Idle | worker.phase = Computing) & worker.token != epoch
  ==> begin
    stand_by(w);
  end;

  ruleset d: Deposit do
    fair rule "worker reads balance" worker.phase = Idle & deposits[d] = Queued ==> begin
      worker.phase := Computing;
      worker.deposit := d;
      worker.snapshot := balance;
    end;

    fair rule "worker loads row" worker.phase = Idle & outbox[d] ==> begin
      worker.phase := Sending;
      worker.deposit := d;
    end;
  end;

  fair rule "worker commits"
    worker.phase = Computing & (worker.token = epoch | !FENCE_COMMITS)
  ==> begin
    balance := worker.snapshot + 1;
    deposits[worker.deposit] := Applied;
    outbox[worker.deposit] := true;
    finish_task(w);
  end;

  fair rule "receiver handles delivery" worker.phase = Sending ==> begin
    delivered[worker.deposit] := true;
    worker.phase := Acknowledged;
  end;

  fair rule "worker deletes row" worker.phase = Acknowledged ==> begin
    outbox[worker.deposit] := false;
    finish_task(w);
  end;

  -- The holder of the last epoch does not crash, because no worker could succeed it.
  rule "worker crashes" worker.phase != Standby & worker.token < MAX_EPOCH ==> begin
    stand_by(w);
  end;
end; end;

invariant "no deposit is lost or doubled" balance = count_applied();

ruleset d: Deposit do
  liveness "a queued deposit is delivered" deposits[d] = Queued leadsto delivered[d];
end;

terminal "every deposit is delivered" forall d: Deposit do delivered[d] end;
