-- Has few states, and each step is slow. The walk back from the violation expands every level again,
-- so it takes as long as the exploration.
const
  LIMIT: 60;
  ITERATION_COUNT: 50000;
var
  counts: array [0 .. 1] of 0 .. LIMIT;

startstate begin clear counts; end;

ruleset index: 0 .. 1 do
  rule "increment" counts[index] < LIMIT ==>
  var iteration: 0 .. ITERATION_COUNT; value: 0 .. 2147483646;
  begin
    iteration := 0;
    value := counts[0] + counts[1] + 1;
    while iteration < ITERATION_COUNT & value != 0 do
      value := value * 48271 % 2147483647;
      iteration := iteration + 1;
    end;
    assert value != 0;
    counts[index] := counts[index] + 1;
  end;
end;

invariant "a count is below the limit" counts[0] + counts[1] < 2 * LIMIT;
