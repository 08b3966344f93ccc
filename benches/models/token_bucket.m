-- A rate limiter that serves one client per tick while it has tokens.
--
-- Benchmark for deep searches over small states: the search is TICK_LIMIT levels deep, and all but
-- the first levels hold the same few dozen states.

const
  TICK_LIMIT: 100000;
  BURST: 6;
  BACKLOG_LIMIT: 4;

var
  clock: 0 .. TICK_LIMIT;
  tokens: 0 .. BURST;
  backlog: 0 .. BACKLOG_LIMIT;

procedure advance_clock();
begin
  clock := (clock + 1) % (TICK_LIMIT + 1);
end;

startstate "full bucket"
begin
  clock := 0;
  tokens := BURST;
  backlog := 0;
end;

rule "request arrives"
  backlog < BACKLOG_LIMIT & clock < TICK_LIMIT
==> begin
  backlog := backlog + 1;
  advance_clock();
end;

rule "request is served"
  backlog > 0 & tokens > 0 & clock < TICK_LIMIT
==> begin
  backlog := backlog - 1;
  tokens := tokens - 1;
  advance_clock();
end;

rule "bucket refills"
  clock < TICK_LIMIT
==> begin
  tokens := tokens < BURST ? tokens + 1 : BURST;
  advance_clock();
end;

rule "limiter restarts"
  clock = TICK_LIMIT
==> begin
  tokens := BURST;
  backlog := 0;
  advance_clock();
end;

invariant "the bucket never overflows"
  tokens <= BURST;
