-- A job table with two dispatch paths.
--
-- The process that inserts a job runs it at once (the fast path). Any process can also sweep the
-- table for jobs that have no owner, such as those of a crashed process. Sweeping parks when
-- there is nothing to do. A job loads its input, which can fail, and then commits its effect and
-- its status together. The effect is not idempotent, so only the claim keeps it from doubling.

const
  -- Bounds.
  PROCESS_COUNT: 2;
  JOB_COUNT: 2;
  CRASH_LIMIT: 1;
  FAILURE_LIMIT: 1; -- Transient failures of a load.

  -- Protocol rules. Setting any one of them to false doubles, loses or strands a job.
  CLAIM_ON_INSERT: true;          -- False: a sweep adopts a job that the fast path is running.
  CLAIM_ON_SWEEP: true;           -- False: two sweeps select the same job.
  RETRY_TRANSIENT_FAILURES: true; -- False: a failed load rejects a job that could run.
  WAKE_ON_RELEASE: true;          -- False: only a new job wakes a parked sweep.

type
  Process: scalarset(PROCESS_COUNT);
  JobId: 0 .. JOB_COUNT - 1;
  JobStatus: enum { Absent, Pending, Done, Rejected };
  WorkerPhase: enum { Down, Idle, Loading, Running };

var
  -- Durable state.
  jobs: array [JobId] of record
    status: JobStatus;
    is_valid: boolean; -- An invalid job can never run.
    owner: Process;    -- Undefined while the job is unclaimed.
  end;
  is_parked: boolean;

  -- Volatile state, which a crash clears.
  workers: array [Process] of record phase: WorkerPhase; job: JobId; end;

  -- History, which only properties and bounds read.
  effect_count: array [JobId] of 0 .. 2;
  crash_count: 0 .. CRASH_LIMIT;
  failure_count: 0 .. FAILURE_LIMIT;

function is_claimable(j: JobId): boolean;
begin
  return jobs[j].status = Pending & isundefined(jobs[j].owner);
end;

procedure start_job(p: Process; j: JobId);
begin
  workers[p].phase := Loading;
  workers[p].job := j;
end;

procedure set_status(j: JobId; status: JobStatus);
begin
  jobs[j].status := status;
  undefine jobs[j].owner;
  if status = Pending & WAKE_ON_RELEASE then is_parked := false; end;
end;

procedure finish_job(p: Process; status: JobStatus);
begin
  set_status(workers[p].job, status);
  workers[p].phase := Idle;
  undefine workers[p].job;
end;

startstate "empty table"
begin
  for j: JobId do jobs[j].status := Absent; end;
  is_parked := false;
  for p: Process do workers[p].phase := Idle; end;
  clear effect_count;
  crash_count := 0;
  failure_count := 0;
end;

-- The two dispatch paths.

ruleset p: Process; j: JobId do
  ruleset is_valid: boolean do
    rule "worker inserts and starts job"
      workers[p].phase = Idle & jobs[j].status = Absent & (j = 0 | jobs[j - 1].status != Absent)
    ==> begin
      jobs[j].status := Pending;
      jobs[j].is_valid := is_valid;
      if CLAIM_ON_INSERT then jobs[j].owner := p; end;
      is_parked := false;
      start_job(p, j);
    end;
  end;

  rule "worker sweeps job"
    workers[p].phase = Idle & !is_parked & is_claimable(j)
  ==> begin
    cover "sweep recovers job" true;
    if CLAIM_ON_SWEEP then jobs[j].owner := p; end;
    start_job(p, j);
  end;
end;

rule "scheduler parks sweeps"
  !is_parked & !exists j: JobId do is_claimable(j) end
==> begin
  is_parked := true;
end;

-- Running a job, and crashes.

ruleset p: Process do
  rule "worker loads input"
    workers[p].phase = Loading
  ==> begin
    cover "invalid job is rejected" !jobs[workers[p].job].is_valid;
    if jobs[workers[p].job].is_valid then
      workers[p].phase := Running;
    else
      finish_job(p, Rejected);
    end;
  end;

  rule "worker fails to load input"
    workers[p].phase = Loading & failure_count < FAILURE_LIMIT
  ==> begin
    failure_count := failure_count + 1;
    finish_job(p, RETRY_TRANSIENT_FAILURES ? Pending : Rejected);
  end;

  rule "worker commits effect"
    workers[p].phase = Running
  ==> begin
    effect_count[workers[p].job] := effect_count[workers[p].job] + 1;
    finish_job(p, Done);
  end;

  rule "worker crashes"
    workers[p].phase != Down & crash_count < CRASH_LIMIT
  ==> begin
    crash_count := crash_count + 1;
    undefine workers[p];
    workers[p].phase := Down;
  end;

  rule "worker restarts and releases its claims"
    workers[p].phase = Down
  ==> begin
    for j: JobId do
      if !isundefined(jobs[j].owner) & jobs[j].owner = p then set_status(j, Pending); end;
    end;
    workers[p].phase := Idle;
  end;
end;

-- Properties.

ruleset j: JobId do
  invariant "job never takes effect twice"
    effect_count[j] <= 1;

  invariant "valid job is never lost"
    jobs[j].status = Done | jobs[j].status = Rejected -> effect_count[j] > 0 | !jobs[j].is_valid;

  liveness "job can still finish"
    jobs[j].status = Done | jobs[j].status = Rejected;
end;

terminal "every job is inserted and no worker is busy"
  forall j: JobId do jobs[j].status != Absent end & forall p: Process do workers[p].phase = Idle end;
