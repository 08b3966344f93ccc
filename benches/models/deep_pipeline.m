-- Two bounded queues in series, driven by a clock. Every rule takes one tick.
--
-- Benchmark for the fixed cost of a level: the search is TICK_LIMIT levels deep, and all but the
-- first levels hold (QUEUE_CAPACITY + 1)^2 states.

const
  TICK_LIMIT: 100000;
  QUEUE_CAPACITY: 9;

var
  clock: 0 .. TICK_LIMIT;
  input_length: 0 .. QUEUE_CAPACITY;
  output_length: 0 .. QUEUE_CAPACITY;

startstate "empty queues"
begin
  clock := 0;
  input_length := 0;
  output_length := 0;
end;

rule "item arrives"
  clock < TICK_LIMIT & input_length < QUEUE_CAPACITY
==> begin
  clock := clock + 1;
  input_length := input_length + 1;
end;

rule "item is processed"
  clock < TICK_LIMIT & input_length > 0 & output_length < QUEUE_CAPACITY
==> begin
  clock := clock + 1;
  input_length := input_length - 1;
  output_length := output_length + 1;
end;

rule "item leaves"
  clock < TICK_LIMIT & output_length > 0
==> begin
  clock := clock + 1;
  output_length := output_length - 1;
end;

rule "pipeline stalls"
  clock < TICK_LIMIT
==> begin
  clock := clock + 1;
end;

-- Keeps the last level free of deadlocks without adding a state.
rule "pipeline restarts"
  clock = TICK_LIMIT
==> begin
  clock := 0;
  input_length := 0;
  output_length := 0;
end;

invariant "every item took a tick per queue"
  input_length + 2 * output_length <= clock;
