-- A leader that appends one entry per step, and keeps the offsets of its last entries for a follower.
--
-- Benchmark for deep searches over states of about 300 bits: the search is ENTRY_LIMIT levels deep,
-- and the whole window changes in every level.

const
  ENTRY_LIMIT: 100000;
  WINDOW_LENGTH: 16;

var
  head: 0 .. ENTRY_LIMIT;
  window: array [0 .. WINDOW_LENGTH - 1] of 0 .. ENTRY_LIMIT;
  lag: 0 .. WINDOW_LENGTH - 1;
  is_connected: boolean;

procedure append_entry();
begin
  head := head + 1;
  for i := WINDOW_LENGTH - 1 to 1 by -1 do
    window[i] := window[i - 1];
  end;
  window[0] := head;
end;

procedure clear_log();
begin
  head := 0;
  clear window;
  lag := 0;
  is_connected := true;
end;

startstate "empty log"
begin
  clear_log();
end;

ruleset connects: boolean do
  rule "follower falls behind"
    head < ENTRY_LIMIT & lag < WINDOW_LENGTH - 1
  ==> begin
    append_entry();
    lag := lag + 1;
    is_connected := connects;
  end;
end;

rule "follower catches up"
  head < ENTRY_LIMIT & (is_connected | lag = WINDOW_LENGTH - 1)
==> begin
  append_entry();
  lag := lag / 2;
end;

rule "log is truncated"
  head = ENTRY_LIMIT
==> begin
  clear_log();
end;

invariant "the follower's entry is in the window"
  window[lag] + lag = head;
