-- Services start in any order. Once all of them are ready, a few counters count requests.
--
-- Benchmark for skew. The COUNTER_MODULUS^COUNTER_COUNT serving states differ only in
-- `request_counts`, which the counting rules update independently of everything else. A shard key
-- that leaves the counters out puts all of them, 97% of the states by default, in one shard.

const
  SERVICE_COUNT: 6;
  STARTUP_STEP_COUNT: 8;
  COUNTER_COUNT: 4;
  COUNTER_MODULUS: 64;

type
  Service: 0 .. SERVICE_COUNT - 1;
  Counter: 0 .. COUNTER_COUNT - 1;

var
  startup_steps: array [Service] of 0 .. STARTUP_STEP_COUNT;
  is_serving: boolean;
  request_counts: array [Counter] of 0 .. COUNTER_MODULUS - 1;

startstate "stopped services"
begin
  clear startup_steps;
  is_serving := false;
  clear request_counts;
end;

ruleset s: Service do
  rule "service completes startup step"
    startup_steps[s] < STARTUP_STEP_COUNT
  ==> begin
    startup_steps[s] := startup_steps[s] + 1;
  end;
end;

rule "load balancer admits traffic"
  !is_serving & forall s: Service do startup_steps[s] = STARTUP_STEP_COUNT end
==> begin
  is_serving := true;
end;

ruleset c: Counter do
  rule "request is counted"
    is_serving
  ==> begin
    request_counts[c] := (request_counts[c] + 1) % COUNTER_MODULUS;
  end;

  invariant "no request is counted during startup"
    is_serving | request_counts[c] = 0;
end;
