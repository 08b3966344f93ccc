-- The TopSpin puzzle: a ring of tokens that can be rotated, or reversed inside a window.
--
-- Benchmark for tightly coupled state with little locality. A rotation rewrites every variable
-- and no two rules are independent, so neither a projection nor partial-order reduction helps.
-- With an odd TOKEN_COUNT and a window of 4, exactly the even permutations are reachable:
-- TOKEN_COUNT! / 2 states.

const
  TOKEN_COUNT: 11;
  WINDOW_LENGTH: 4;

type
  Index: 0 .. TOKEN_COUNT - 1;

var
  ring: array [Index] of Index;

procedure rotate_ring(distance: Index);
var previous: array [Index] of Index;
begin
  previous := ring;
  for i: Index do ring[i] := previous[(i + distance) % TOKEN_COUNT]; end;
end;

function sum_tokens(): 0 .. TOKEN_COUNT * TOKEN_COUNT;
var total: 0 .. TOKEN_COUNT * TOKEN_COUNT;
begin
  total := 0;
  for i: Index do total := total + ring[i]; end;
  return total;
end;

startstate "sorted ring"
begin
  for i: Index do ring[i] := i; end;
end;

rule "rotate left"
begin
  rotate_ring(1);
end;

rule "rotate right"
begin
  rotate_ring(TOKEN_COUNT - 1);
end;

rule "reverse window"
var previous: array [Index] of Index;
begin
  previous := ring;
  for i: 0 .. WINDOW_LENGTH - 1 do ring[i] := previous[WINDOW_LENGTH - 1 - i]; end;
end;

invariant "token sum is preserved"
  sum_tokens() = TOKEN_COUNT * (TOKEN_COUNT - 1) / 2;
