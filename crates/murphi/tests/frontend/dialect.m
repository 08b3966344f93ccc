-- Every construct of the language, at least once.
CONST SIZE, WIDTH: 0x2; MASK: (1 << 02) - 1; IS_STRICT: TRUE;
type
  Node: scalarset(SIZE);
  Phase: enum { Idle, Busy, Done, };
  Count: 0 .. MASK;
  Entry: record phase: Phase; count: Count endrecord;
const FIRST: Idle;
var
  entries: array [Node] of Entry;
  history: array [-1 .. WIDTH] of array [boolean] of Count
  owner: Node;

/* Recursive,
   so it is called at run time. */
function sum_to(n: Count): 0 .. 6;
begin
  return n = 0 ? 0 : n + sum_to(n - 1);
endfunction;

function create_entry(count: 0 .. 7): Entry;
var entry: Entry;
begin
  clear entry;
  entry.count := count % 4;
  return entry;
end;

procedure advance(var entry: Entry; amount: Count);
begin
  switch entry.phase
  case FIRST: entry.phase := Busy;
  case Busy, Done:
    while entry.count < amount do entry.count := entry.count + 1 endwhile;
  else error "unknown \"phase\"";
  endswitch;
endprocedure;

ruleset first: Node do
  startstate “start”
    for node: Node do entries[node] := create_entry(0) endfor;
    clear history;
    owner ≔ first;
  endstartstate;
endruleset;

ruleset node: Node; amount := 1 to MASK by 2 do
  alias entry: entries[node]; limit: sum_to(entry.count) do
    rule "advance" entry.phase != Done && (IS_STRICT -> limit <= 6) ==>
    var saved: Entry;
    begin
      saved := entry;
      advance(entry, amount);
      if saved = entry then entry.phase := Done;
      elsif isundefined(owner) || owner == node then undefine owner; return;
      else put "waiting"; put saved; put sum_to(1);
      endif;
      for index := -1 to entry.count / 2 do
        alias slot: history[index][amount > 1] do slot := ((~slot & MASK) ^ 1 | 0) >> 1 endalias;
      end;
      assume entry.count ≤ MASK;
      assert "in range" +entry.count * 2 >= -1;
      cover entry.phase = Busy "busy";
    endrule;
  endalias;
end;

invariant "counts" forall node: Node do entries[node].count <= MASK endforall;
assume ¬exists index: 0 .. 1 do history[index][true] > MASK endexists;
cover "done" exists node: Node do entries[node].phase = Done end;
liveness forall node: Node do entries[node].phase = Done end;
