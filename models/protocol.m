-- Recovery of a search without rollback. journal/design/recovery-without-rollback.md explains it.
--
-- A round expands one *piece* of a level. The ledger adds the piece once its states have been expanded,
-- which moves the ledger's *position* to its end. The shards *commit* it once its traffic has been checked
-- too. Each then writes an immutable *run*: a *delta* with the candidates that it has not written yet or, at
-- the end of a level, the whole next level. Runs are copied in the background. After a fault, the member
-- with the longest chain of runs owns the shard, and what follows that chain is *replayed* for it, in pieces
-- of any length. Recomputation is the replay for an empty chain. A chain may be ahead of the ledger.
--
-- Not modelled: the barrier and the delivery of a new epoch, which are in epochs.m, short levels that are
-- closed before their commit, splits, the compaction of runs, and the phases after the audit.
--
-- The searched graph is fixed. States 1, 3, 4 and 6 are in shard 0, and the others in shard 1.
--
--   Position   0      1          2       3                      4
--   Expands    2->3   1->3,4     0->5    3->6  4->1  5->6       6
--   Level      0      0          0       1                      2

const
  WORKER_COUNT: 2;
  COPIED_SHARD_COUNT: 1;  -- The other shards have no copies.
  FAULT_LIMIT: 1;         -- Losses, failed links, corrupt runs and planted bugs.
  CHANGE_LIMIT: 1;        -- Joins, moves and departures.

  -- Setting one of these to false plants a defect.
  FENCE_EPOCHS: true;           -- The batches of an aborted round are discarded.
  RESET_COUNTERS: true;         -- So are its counters.
  COUNT_PIECES_ONCE: true;      -- A replay adds nothing to the ledger.
  CHECK_TRAFFIC: true;          -- A round must receive what it sent.
  CHECK_NEW_PIECES: true;       -- A new piece must expand as many states as its owners list.
  CHECK_REPLAYS: true;          -- So must a replayed one.
  WRITE_AFTER_COMMIT: true;     -- A run is written only for a committed position.
  WRITE_ABORTED_INSERTS: true;  -- The next delta includes what an aborted round inserted.
  WRITE_LOWER_ORIGINS: true;    -- It also includes a written candidate whose origin has decreased.
  CHAIN_DELTAS: true;           -- A delta extends only the deltas that its writer had.
  VERIFY_CHECKSUMS: true;       -- A corrupt run is not read.
  REMOVE_CORRUPT_RUNS: true;    -- It is removed with all later runs, so that no epoch selects it again.
  DISCARD_TABLE: true;          -- An owner that truncates its chain discards its table.
  FILTER_OLD_LEVELS: true;      -- A restored shard, whose table is empty, checks candidates against its runs.
  REPLAY_MISSED_PIECES: true;   -- A stale copy is not taken for a current one.
  SELECT_LONGEST_CHAIN: true;   -- The owner is the member with the longest chain, not the previous owner.
  KEEP_OPEN_LEVEL: true;        -- An epoch does not roll the shards back to the start of their level.
  RECOMPUTE_LOST_SHARDS: true;  -- The search does not wait for a copy.
  JOIN_BETWEEN_ROUNDS: true;    -- A join aborts no round.
  MOVE_AFTER_CATCH_UP: true;    -- A shard moves only to a member that has all its runs.

  STATE_COUNT: 7;
  EDGE_COUNT: 7;
  LEVEL_1_START: 3;
  END_POSITION: 5;
  MAX_TALLY: 4095;

type
  WorkerId: 0 .. WORKER_COUNT - 1;
  ShardId: 0 .. 1;
  StateId: 0 .. STATE_COUNT - 1;
  EdgeId: 0 .. EDGE_COUNT - 1;
  Position: 0 .. END_POSITION;
  RunPosition: 1 .. END_POSITION;
  Tally: 0 .. MAX_TALLY;
  -- For each state, 1 plus its least known parent, or 0 if it is absent.
  Origins: array [StateId] of 0 .. STATE_COUNT;

  Run: record
    is_present: boolean;
    is_corrupt: boolean;
    origins: Origins;
  end;

  -- One worker's runs of one shard, by the position at which they end. Level 0 needs no run.
  Chain: array [RunPosition] of Run;

  Shard: record
    owner: WorkerId;
    -- The owner's memory. `is_warm` means that it has seen every state of the shard.
    candidates: Origins;
    is_unwritten: array [StateId] of boolean;
    is_warm: boolean;
  end;

var
  phase: enum { BetweenRounds, Expanding, Committing, Writing, Interrupted, Verified, LedgerFailed };
  is_member: array [WorkerId] of boolean;
  chains: array [WorkerId] of array [ShardId] of Chain;
  shards: array [ShardId] of Shard;

  round: record
    first_position: Position;
    end_position: Position;
    is_target: array [ShardId] of boolean;  -- The shard lacks the piece.
    tasks: array [StateId] of enum { None, AtOwner, AtThief };
    is_in_flight: array [EdgeId] of boolean;
  end;

  counters: record
    sent_count: 0 .. 4 * EDGE_COUNT;
    received_count: 0 .. 4 * EDGE_COUNT;
    level: Tally;
    listed_count: 0 .. STATE_COUNT;
    expanded: Tally;
  end;

  -- Batches of aborted rounds. Without the defect, the receiver discards them.
  is_stale_in_flight: array [EdgeId] of boolean;

  ledger: record
    position: Position;
    -- Of the level that starts at a position: the states of its pieces, and all its states.
    expanded: array [Position] of Tally;
    levels: array [Position] of Tally;
  end;

  -- History, which the protocol does not read.
  fault_count: 0 .. FAULT_LIMIT;
  change_count: 0 .. CHANGE_LIMIT;
  has_planted_bug: boolean;
  is_expanded: array [StateId] of boolean;  -- Kept until the first fault.

------------------------------------------------------------------------------------------------
-- The graph

function get_source(e: EdgeId): StateId;
begin
  return e = 0 ? 2 : (e <= 2 ? 1 : (e = 3 ? 0 : e - 1));
end;

function get_target(e: EdgeId): StateId;
begin
  switch e
  case 0, 1: return 3;
  case 2: return 4;
  case 3: return 5;
  case 5: return 1;
  else return 6;
  end;
end;

function get_shard(s: StateId): ShardId;
begin
  return s = 0 | s = 2 | s = 5 ? 1 : 0;
end;

-- The result of a sequential search: the origin of `s` in the level that starts at `p`.
function get_expected_origin(p: RunPosition; s: StateId): 0 .. STATE_COUNT;
begin
  if p = LEVEL_1_START then
    return s = 3 | s = 4 ? 2 : (s = 5 ? 1 : 0);
  end;
  return p = LEVEL_1_START + 1 & s = 6 ? 4 : 0;
end;

function is_level_start(p: Position): boolean;
begin
  return p = 0 | p >= LEVEL_1_START;
end;

function get_level_start(p: Position): Position;
begin
  return is_level_start(p) ? p : 0;
end;

-- A count and an additive checksum in one number.
function compute_tally(s: StateId): Tally;
begin
  return (1 << STATE_COUNT) + (1 << s);
end;

------------------------------------------------------------------------------------------------
-- Chains of runs

function get_position(w: WorkerId; h: ShardId): Position;
begin
  for p := END_POSITION to 1 by -1 do
    if chains[w][h][p].is_present then return p; end;
  end;
  return 0;
end;

function get_shard_position(h: ShardId): Position;
begin
  return get_position(shards[h].owner, h);
end;

function is_readable(w: WorkerId; h: ShardId): boolean;
begin
  return !VERIFY_CHECKSUMS | forall p: RunPosition do !chains[w][h][p].is_corrupt end;
end;

procedure truncate_chain(var chain: Chain; first_removed: 1 .. END_POSITION + 1);
begin
  for p: RunPosition do
    if p >= first_removed then clear chain[p]; end;
  end;
end;

procedure remove_deltas(var chain: Chain);
begin
  for p: 1 .. LEVEL_1_START - 1 do clear chain[p]; end;
end;

procedure discard_table(h: ShardId);
begin
  clear shards[h].candidates;
  clear shards[h].is_unwritten;
  shards[h].is_warm := false;
end;

-- The origin of `s` in the level that shard `h` would close at the end of this round: the least of
-- the table and the deltas, unless an earlier level holds `s`.
function merge_origin(h: ShardId; s: StateId): 0 .. STATE_COUNT;
var origin: 0 .. STATE_COUNT;
begin
  origin := shards[h].candidates[s];
  alias chain: chains[shards[h].owner][h] do
    for p: 1 .. LEVEL_1_START - 1 do
      if chain[p].origins[s] != 0 & (origin = 0 | chain[p].origins[s] < origin) then
        origin := chain[p].origins[s];
      end;
    end;
    if (FILTER_OLD_LEVELS | shards[h].is_warm)
       & (s < LEVEL_1_START | exists p: LEVEL_1_START .. END_POSITION do chain[p].origins[s] != 0 end)
    then
      return 0;
    end;
  end;
  return origin;
end;

------------------------------------------------------------------------------------------------
-- Rounds

-- The first position that some shard lacks.
function get_next_position(): Position;
var position: Position;
begin
  position := ledger.position;
  for h: ShardId do
    if REPLAY_MISSED_PIECES & get_shard_position(h) < position then
      position := get_shard_position(h);
    end;
  end;
  return position;
end;

-- A piece has any length within its level. It is either new or replayed.
function is_piece(first: Position; last: Position): boolean;
begin
  return first < last & (first < ledger.position -> last <= ledger.position)
    & forall p: Position do first < p & p < last -> !is_level_start(p) end;
end;

function is_in_piece(s: StateId): boolean;
begin
  if round.first_position < LEVEL_1_START then
    return s < LEVEL_1_START & round.first_position <= 2 - s & 2 - s < round.end_position;
  end;
  return chains[shards[get_shard(s)].owner][get_shard(s)][round.first_position].origins[s] != 0;
end;

function is_round_complete(): boolean;
begin
  return phase = Committing & forall e: EdgeId do !round.is_in_flight[e] end;
end;

function can_read_levels(): boolean;
begin
  return forall h: ShardId do is_readable(shards[h].owner, h) end;
end;

-- Insertion is idempotent and commutative, so nothing that an aborted round inserted is removed.
procedure insert_successor(e: EdgeId);
begin
  alias s: get_target(e); shard: shards[get_shard(s)] do
    if shard.candidates[s] = 0 | get_source(e) + 1 < shard.candidates[s] then
      if shard.candidates[s] = 0 | WRITE_LOWER_ORIGINS then shard.is_unwritten[s] := true; end;
      shard.candidates[s] := get_source(e) + 1;
    end;
  end;
end;

-- The states of the closed level that starts at `level`.
function compute_level_tally(level: Position): Tally;
var tally: Tally;
begin
  tally := 0;
  for s: StateId do
    if (level = 0 ? s < LEVEL_1_START : chains[shards[get_shard(s)].owner][get_shard(s)][level].origins[s] != 0)
    then
      tally := tally + compute_tally(s);
    end;
  end;
  return tally;
end;

-- Adds the expanded piece to the ledger, and returns whether the ledger's equations hold.
function add_piece(): boolean;
var is_replay: boolean; level: Position;
begin
  is_replay := round.end_position <= ledger.position;
  level := get_level_start(round.first_position);
  if (is_replay ? CHECK_REPLAYS : CHECK_NEW_PIECES)
     & counters.expanded >> STATE_COUNT != counters.listed_count
  then
    return false;
  end;
  if !is_replay & round.first_position = level then ledger.levels[level] := counters.level; end;
  if ledger.levels[level] != counters.level then return false; end;
  if !is_replay | !COUNT_PIECES_ONCE then
    ledger.expanded[level] := ledger.expanded[level] + counters.expanded;
  end;
  counters.expanded := 0;
  if is_replay then return true; end;
  ledger.position := round.end_position;
  return is_level_start(ledger.position) -> ledger.expanded[level] = ledger.levels[level];
end;

procedure write_run(h: ShardId);
var run: Run;
begin
  alias shard: shards[h]; chain: chains[shard.owner][h] do
    clear run;
    run.is_present := true;
    for s: StateId do
      if is_level_start(round.end_position) then
        run.origins[s] := merge_origin(h, s);
      elsif shard.is_unwritten[s] then
        run.origins[s] := shard.candidates[s];
      end;
    end;
    if is_level_start(round.end_position) then
      remove_deltas(chain);
      clear shard.candidates;
    end;
    chain[round.end_position] := run;
    clear shard.is_unwritten;
    round.is_target[h] := false;
  end;
end;

procedure abort_round();
begin
  phase := Interrupted;
  for e: EdgeId do
    if !FENCE_EPOCHS & round.is_in_flight[e] then is_stale_in_flight[e] := true; end;
  end;
  clear round;
  if RESET_COUNTERS then clear counters; end;
  for h: ShardId do
    if !WRITE_ABORTED_INSERTS then clear shards[h].is_unwritten; end;
  end;
end;

function is_running(): boolean;
begin
  return phase != Verified & phase != LedgerFailed;
end;

function may_fail(): boolean;
begin
  return is_running() & fault_count < FAULT_LIMIT;
end;

procedure count_fault();
begin
  fault_count := fault_count + 1;
  clear is_expanded;
end;

-- Either all workers are members from the start, or the last one can join later.
ruleset member_count: WORKER_COUNT - 1 .. WORKER_COUNT do
  startstate
  begin
    phase := BetweenRounds;
    clear chains; clear shards; clear round; clear counters; clear is_stale_in_flight; clear ledger;
    fault_count := 0; change_count := 0; has_planted_bug := false; clear is_expanded;
    for w: WorkerId do is_member[w] := w < member_count; end;
    for h: ShardId do
      shards[h].owner := h % member_count;
      shards[h].is_warm := true;
    end;
  end;
end;

-- Only a level after the first is read from a run.
ruleset last: RunPosition do
  fair rule "members start a round"
    phase = BetweenRounds & is_piece(get_next_position(), last)
    & (get_next_position() < LEVEL_1_START | can_read_levels())
  ==>
  begin
    phase := Expanding;
    round.first_position := get_next_position();
    round.end_position := last;
    for h: ShardId do round.is_target[h] := get_shard_position(h) < last; end;
    counters.level := compute_level_tally(get_level_start(round.first_position));
    counters.listed_count := 0;
    for s: StateId do
      if is_in_piece(s) then
        round.tasks[s] := AtOwner;
        counters.listed_count := counters.listed_count + 1;
      end;
    end;
    cover "chain is ahead of the ledger" last > ledger.position & !round.is_target[0];
    cover "replay for one shard" last <= ledger.position & round.is_target[0] != round.is_target[1];
    cover "recomputation of an earlier level"
      round.first_position = 0 & ledger.position > LEVEL_1_START;
  end;
end;

ruleset s: StateId do
  rule "thief steals a task"
    round.tasks[s] = AtOwner & forall other: StateId do round.tasks[other] != AtThief end
    & exists w: WorkerId do is_member[w] & w != shards[get_shard(s)].owner end
  ==>
  begin
    round.tasks[s] := AtThief;
  end;

  fair rule "member expands a state" round.tasks[s] != None ==>
  begin
    assert !is_expanded[s] "a join, move or drain repeats nothing";
    is_expanded[s] := fault_count = 0;
    round.tasks[s] := None;
    counters.expanded := counters.expanded + compute_tally(s);
    for e: EdgeId do
      if get_source(e) = s & round.is_target[get_shard(get_target(e))] then
        round.is_in_flight[e] := true;
        counters.sent_count := counters.sent_count + 1;
      end;
    end;
  end;
end;

ruleset e: EdgeId do
  fair rule "owner inserts a batch" round.is_in_flight[e] ==>
  begin
    cover "batch arrives again" shards[get_shard(get_target(e))].candidates[get_target(e)] = get_source(e) + 1;
    round.is_in_flight[e] := false;
    counters.received_count := counters.received_count + 1;
    insert_successor(e);
  end;

  rule "owner inserts a batch of an earlier epoch" phase = Expanding & is_stale_in_flight[e] ==>
  begin
    is_stale_in_flight[e] := false;
    counters.received_count := counters.received_count + 1;
    insert_successor(e);
  end;
end;

fair rule "ledger adds the piece" phase = Expanding & forall s: StateId do round.tasks[s] = None end ==>
begin
  phase := add_piece() ? Committing : LedgerFailed;
end;

fair rule "members commit the round" is_round_complete() ==>
begin
  cover "ledger catches a dropped batch" counters.sent_count > counters.received_count;
  phase := (CHECK_TRAFFIC -> counters.sent_count = counters.received_count) ? Writing : LedgerFailed;
  clear counters;
end;

-- Members learn of a commit at different times, so a fault can leave a survivor one piece behind.
ruleset h: ShardId do
  fair rule "owner writes a run"
    round.is_target[h] & (phase = Writing | (!WRITE_AFTER_COMMIT & is_round_complete()))
    & (!is_level_start(round.end_position) | is_readable(shards[h].owner, h))
  ==>
  begin
    write_run(h);
  end;
end;

fair rule "members finish the round" phase = Writing & forall h: ShardId do !round.is_target[h] end ==>
begin
  phase := BetweenRounds;
  clear round;
end;

-- The audit merges each shard's levels, so it counts a state once even if two levels hold it.
fair rule "members audit the shards"
  phase = BetweenRounds & get_next_position() = END_POSITION & can_read_levels()
==>
var stored, expected: Tally;
begin
  stored := ledger.levels[0];
  expected := ledger.levels[0];
  for p: LEVEL_1_START .. END_POSITION do expected := expected + ledger.levels[p]; end;
  for s: LEVEL_1_START .. STATE_COUNT - 1 do
    if exists p: RunPosition do chains[shards[get_shard(s)].owner][get_shard(s)][p].origins[s] != 0 end then
      stored := stored + compute_tally(s);
    end;
  end;
  phase := stored = expected & compute_level_tally(END_POSITION) = 0 ? Verified : LedgerFailed;
end;

------------------------------------------------------------------------------------------------
-- Copies

function has_same_deltas(w: WorkerId; v: WorkerId; h: ShardId; last: Position): boolean;
begin
  return forall p: 1 .. LEVEL_1_START - 1 do p <= last -> chains[w][h][p] = chains[v][h][p] end;
end;

-- A copy may come from any worker, even one that has been evicted, and need never happen.
ruleset source: WorkerId; holder: WorkerId; h: 0 .. COPIED_SHARD_COUNT - 1 do
  rule "holder copies a run"
    is_running() & is_member[holder] & holder != shards[h].owner & is_readable(source, h)
    & get_position(holder, h) < get_position(source, h)
  ==>
  var next: Position;
  begin
    next := get_position(holder, h) + 1;
    while !chains[source][h][next].is_present do next := next + 1; end;
    if is_level_start(next) then
      remove_deltas(chains[holder][h]);
    elsif CHAIN_DELTAS & !has_same_deltas(source, holder, h, next - 1) then
      -- The holder keeps its deltas until it has a longer chain of the other writer's.
      for p := 1 to next - 1 do chains[holder][h][p] := chains[source][h][p]; end;
    end;
    chains[holder][h][next] := chains[source][h][next];
  end;
end;

ruleset w: WorkerId; h: ShardId; p: RunPosition do
  fair rule "worker finds a corrupt run"
    VERIFY_CHECKSUMS & is_running() & is_member[w] & chains[w][h][p].is_corrupt
  ==>
  begin
    cover "owner finds a corrupt run" w = shards[h].owner;
    if REMOVE_CORRUPT_RUNS then truncate_chain(chains[w][h], p); end;
    if w = shards[h].owner then
      if DISCARD_TABLE then discard_table(h); end;
      abort_round();
    end;
  end;
end;

------------------------------------------------------------------------------------------------
-- Recovery and changes of the members

function select_owner(h: ShardId): WorkerId;
var best: WorkerId;
begin
  best := shards[h].owner;
  for w: WorkerId do
    if is_member[w]
       & (!is_member[best] | (SELECT_LONGEST_CHAIN & get_position(w, h) > get_position(best, h)))
    then
      best := w;
    end;
  end;
  return best;
end;

-- The inventory at the start of an epoch.
procedure assign_shards();
var owner: WorkerId; kept_position: Position;
begin
  for h: ShardId do
    kept_position := is_member[shards[h].owner] ? get_shard_position(h) : 0;
    owner := select_owner(h);
    cover "stale copy is restored"
      owner != shards[h].owner & 0 < get_position(owner, h) & get_position(owner, h) < ledger.position;
    cover "delta is restored" owner != shards[h].owner & !is_level_start(get_position(owner, h));
    if owner != shards[h].owner then
      discard_table(h);
      shards[h].owner := owner;
    end;
    if !KEEP_OPEN_LEVEL then
      remove_deltas(chains[owner][h]);
      discard_table(h);
    end;
    assert get_shard_position(h) >= kept_position "a survivor never rolls back";
    assert forall w: WorkerId do is_member[w] -> get_position(w, h) <= get_shard_position(h) end
      "durable work is not repeated";
  end;
  phase := BetweenRounds;
end;

fair rule "leader starts an epoch"
  phase = Interrupted & exists w: WorkerId do is_member[w] end
  & (RECOMPUTE_LOST_SHARDS | ledger.position = 0
     | forall h: ShardId do get_position(select_owner(h), h) > 0 end)
==>
begin
  assign_shards();
end;

function may_change(): boolean;
begin
  return phase = BetweenRounds & change_count < CHANGE_LIMIT;
end;

ruleset w: WorkerId do
  fair rule "worker returns before the next epoch" phase = Interrupted & !is_member[w] ==>
  begin
    is_member[w] := true;
    cover "worker returns with its disk" exists h: ShardId do shards[h].owner = w & get_position(w, h) > 0 end;
  end;

  rule "worker joins"
    !is_member[w] & (may_change() | (!JOIN_BETWEEN_ROUNDS & phase = Expanding & change_count < CHANGE_LIMIT))
  ==>
  begin
    change_count := change_count + 1;
    is_member[w] := true;
    if phase = Expanding then abort_round(); end;
    assign_shards();
  end;

  -- A drain moves each shard of the worker, which then leaves.
  ruleset h: ShardId do
    rule "shard moves"
      may_change() & is_member[w] & w != shards[h].owner
      & (!MOVE_AFTER_CATCH_UP | get_position(w, h) >= get_shard_position(h))
    ==>
    begin
      change_count := change_count + 1;
      discard_table(h);
      shards[h].owner := w;
    end;
  end;

  rule "drained worker leaves"
    phase = BetweenRounds & is_member[w] & forall h: ShardId do shards[h].owner != w end
  ==>
  begin
    is_member[w] := false;
  end;
end;

------------------------------------------------------------------------------------------------
-- Faults

rule "link fails" may_fail() & phase != Interrupted ==>
begin
  count_fault();
  abort_round();
end;

-- Its disk keeps the runs before `first_lost`: none, some, as after a power loss or on an old disk, or all.
ruleset w: WorkerId; first_lost: 1 .. END_POSITION + 1 do
  rule "worker is lost" may_fail() & is_member[w] ==>
  begin
    cover "loss during a restore" FAULT_LIMIT < 2 | (phase = Expanding & round.end_position <= ledger.position);
    count_fault();
    is_member[w] := false;
    for h: ShardId do
      truncate_chain(chains[w][h], first_lost);
      if shards[h].owner = w then discard_table(h); end;
    end;
    abort_round();
  end;
end;

ruleset w: WorkerId; h: ShardId; p: RunPosition do
  rule "disk corrupts a run" may_fail() & chains[w][h][p].is_present & !chains[w][h][p].is_corrupt ==>
  begin
    count_fault();
    chains[w][h][p].is_corrupt := true;
    clear chains[w][h][p].origins;
  end;
end;

-- After a power loss on all members, the longest manifest may be older than some chains.
ruleset position: Position do
  rule "ledger goes back"
    may_fail() & position < ledger.position & is_level_start(position)
  ==>
  begin
    count_fault();
    ledger.position := position;
    for p: Position do
      if p >= position then ledger.expanded[p] := 0; ledger.levels[p] := 0; end;
    end;
    for h: ShardId do discard_table(h); end;
    abort_round();
  end;
end;

-- A bug that no member notices. The ledger must fail rather than give a wrong result. There is at most
-- one, since dropping a task and counting it twice cancel out.
ruleset e: EdgeId do
  rule "bug drops a batch" may_fail() & !has_planted_bug & round.is_in_flight[e] ==>
  begin
    count_fault();
    has_planted_bug := true;
    round.is_in_flight[e] := false;
  end;
end;

ruleset s: StateId; is_dropped: boolean do
  rule "bug drops or doubles a stolen task" may_fail() & !has_planted_bug & round.tasks[s] = AtThief ==>
  begin
    count_fault();
    has_planted_bug := true;
    if is_dropped then
      round.tasks[s] := None;
    else
      counters.expanded := counters.expanded + compute_tally(s);
    end;
  end;
end;

------------------------------------------------------------------------------------------------
-- Properties

function sum_all_pieces(): Tally;
var tally: Tally;
begin
  tally := 0;
  for p: Position do tally := tally + ledger.expanded[p]; end;
  return tally;
end;

invariant "a verified search has counted each state's expansion once"
  phase = Verified -> sum_all_pieces() = STATE_COUNT * (1 << STATE_COUNT) + (1 << STATE_COUNT) - 1;

invariant "a verified search has exact levels and least origins"
  phase = Verified ->
    forall p: LEVEL_1_START .. END_POSITION do forall s: StateId do
      chains[shards[get_shard(s)].owner][get_shard(s)][p].origins[s] = get_expected_origin(p, s)
    end end;

invariant "the ledger fails only after a bug" phase = LedgerFailed -> has_planted_bug;

cover "shard moves within a level"
  CHANGE_LIMIT = 0 | (fault_count = 0 & !shards[0].is_warm & !is_level_start(get_shard_position(0)));

-- Worker 0 is the first owner of shard 0.
cover "drained worker has left"
  CHANGE_LIMIT = 0 | (fault_count = 0 & !is_member[0] & get_position(0, 0) > 0);

liveness "the search ends" true leadsto !is_running();

terminal "the search has ended" !is_running();
