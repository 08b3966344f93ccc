-- Workers that prepare a job, run it on a pooled connection and retry it after a failure.
--
-- Benchmark for loosely coupled processes. Only two rules touch the one shared variable, so
-- nearly every pair of rules of different workers is independent.

const
  WORKER_COUNT: 6;
  CONNECTION_COUNT: 2;
  STAGE_COUNT: 3;
  ATTEMPT_LIMIT: 2;

type
  Worker: scalarset(WORKER_COUNT);
  Phase: enum { Idle, Preparing, Waiting, Running, Succeeded, Failed, BackingOff, Reporting };

var
  workers: array [Worker] of record
    phase: Phase;
    stage: 1 .. STAGE_COUNT; -- Defined only while preparing.
    attempt: 1 .. ATTEMPT_LIMIT; -- Defined only while the worker has a job.
  end;
  free_connection_count: 0 .. CONNECTION_COUNT;

function count_borrowers(): 0 .. WORKER_COUNT;
var total: 0 .. WORKER_COUNT;
begin
  total := 0;
  for w: Worker do
    switch workers[w].phase
      case Running, Succeeded, Failed: total := total + 1;
    end;
  end;
  return total;
end;

startstate "idle pool"
begin
  for w: Worker do workers[w].phase := Idle; end;
  free_connection_count := CONNECTION_COUNT;
end;

ruleset w: Worker do
  alias worker: workers[w] do
    rule "worker accepts job"
      worker.phase = Idle
    ==> begin
      worker.phase := Preparing;
      worker.stage := 1;
      worker.attempt := 1;
    end;

    rule "worker completes stage"
      worker.phase = Preparing
    ==> begin
      if worker.stage < STAGE_COUNT then
        worker.stage := worker.stage + 1;
      else
        undefine worker.stage;
        worker.phase := Waiting;
      end;
    end;

    rule "worker acquires connection"
      worker.phase = Waiting & free_connection_count > 0
    ==> begin
      free_connection_count := free_connection_count - 1;
      worker.phase := Running;
    end;

    ruleset is_successful: boolean do
      rule "job ends"
        worker.phase = Running
      ==> begin
        worker.phase := is_successful ? Succeeded : Failed;
      end;
    end;

    rule "worker releases connection"
      worker.phase = Succeeded | worker.phase = Failed
    ==> begin
      free_connection_count := free_connection_count + 1;
      worker.phase := worker.phase = Failed & worker.attempt < ATTEMPT_LIMIT
        ? BackingOff : Reporting;
    end;

    rule "worker retries job"
      worker.phase = BackingOff
    ==> begin
      worker.attempt := worker.attempt + 1;
      worker.phase := Preparing;
      worker.stage := 1;
    end;

    rule "worker reports result"
      worker.phase = Reporting
    ==> begin
      undefine worker;
      worker.phase := Idle;
    end;
  end;
end;

invariant "connections are conserved"
  count_borrowers() + free_connection_count = CONNECTION_COUNT;
