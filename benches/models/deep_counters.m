-- A metered pipeline of two bounded queues, whose counters all follow one clock.
--
-- Benchmark for deep searches over states of about 300 bits: the search is TICK_LIMIT levels deep,
-- and all but the first levels hold (QUEUE_CAPACITY + 1)^2 states. Every counter is a function of
-- the clock and the queues, so almost every part of a state is new in every level.

const
  TICK_LIMIT: 100000;
  QUEUE_CAPACITY: 9;
  METER_COUNT: 14;

type
  Meter: 0 .. METER_COUNT - 1;

var
  clock: 0 .. TICK_LIMIT;
  input_length: 0 .. QUEUE_CAPACITY;
  output_length: 0 .. QUEUE_CAPACITY;
  meters: array [Meter] of 0 .. 10 * TICK_LIMIT;

procedure advance_clock();
begin
  clock := clock + 1;
  for m: Meter do
    meters[m] := (m % 7 + 1) * clock + (m % 2 = 0 ? input_length : output_length);
  end;
end;

startstate "empty queues"
begin
  clock := 0;
  input_length := 0;
  output_length := 0;
  clear meters;
end;

rule "item arrives"
  clock < TICK_LIMIT & input_length < QUEUE_CAPACITY
==> begin
  input_length := input_length + 1;
  advance_clock();
end;

rule "item is processed"
  clock < TICK_LIMIT & input_length > 0 & output_length < QUEUE_CAPACITY
==> begin
  input_length := input_length - 1;
  output_length := output_length + 1;
  advance_clock();
end;

rule "item leaves"
  clock < TICK_LIMIT & output_length > 0
==> begin
  output_length := output_length - 1;
  advance_clock();
end;

rule "pipeline stalls"
  clock < TICK_LIMIT
==> begin
  advance_clock();
end;

-- Keeps the last level free of deadlocks without adding a state.
rule "pipeline restarts"
  clock = TICK_LIMIT
==> begin
  clock := 0;
  input_length := 0;
  output_length := 0;
  clear meters;
end;

invariant "no meter is behind the clock"
  forall m: Meter do meters[m] >= clock end;
