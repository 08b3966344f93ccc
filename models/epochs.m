-- fleetcheck's own protocol: levels, work stealing and epochs.
--
-- Each level has CHUNK_COUNT chunks. Expanding one sends a batch to the owner of the next level's
-- chunk. A worker that has no chunks steals, then sends a marker to every other member, and closes
-- the level once it holds all markers. The leader may start a new epoch at any time, with or without
-- an eviction. An evicted worker keeps running until it hears of it, as after a pause or partition.
--
-- Not modelled: forwarding over a grid, flow control, and the replication of the log. Rebuilding
-- the last committed level is one step.

const
  WORKER_COUNT: 2;
  LEVEL_COUNT: 2;
  CHUNK_COUNT: 2;
  EPOCH_COUNT: 2;
  CHANNEL_CAPACITY: 12;

  -- Setting one of these to false plants a defect.
  FENCE_EPOCHS: true;       -- Messages of earlier epochs are discarded.
  AWAIT_STEAL_REPLY: true;  -- A thief sends its markers only after the reply to its request.
  ROLL_BACK_LEVELS: true;   -- A new epoch discards the batches of the aborted level.

type
  WorkerId: 0 .. WORKER_COUNT - 1;
  Level: 0 .. LEVEL_COUNT;
  ChunkId: 0 .. CHUNK_COUNT - 1;
  Epoch: 1 .. EPOCH_COUNT;
  WorkerSet: array [WorkerId] of boolean;
  MessageKind: enum { Batch, Marker, StealRequest, StealChunk, StealRefusal };

  Message: record
    kind: MessageKind;
    epoch: Epoch;
    level: Level;
    chunk: ChunkId;
  end;

  Channel: record
    length: 0 .. CHANNEL_CAPACITY;
    messages: array [0 .. CHANNEL_CAPACITY - 1] of Message;
  end;

  Worker: record
    epoch: Epoch;
    level: Level;
    phase: enum { Working, AwaitingReply, AtBarrier, Finished, Standby };
    queue: array [ChunkId] of boolean;
    -- The members that have nothing more to give in this level.
    drained: WorkerSet;
    -- Both are indexed by the level in which the message was sent.
    markers: array [Level] of WorkerSet;
    batch_counts: array [Level] of array [ChunkId] of 0 .. 2;
  end;

var
  workers: array [WorkerId] of Worker;
  channels: array [WorkerId] of array [WorkerId] of Channel;

  -- The replicated log.
  log_epoch: Epoch;
  members: array [Epoch] of WorkerSet;
  first_level: array [Epoch] of Level;
  committed_level: Level;
  is_saved: boolean;

-- Ownership rotates with the level, so that batches cross between workers.
function find_owner(epoch: Epoch; level: Level; chunk: ChunkId): WorkerId;
var candidate: WorkerId;
begin
  candidate := (level + chunk / 2) % WORKER_COUNT;
  while !members[epoch][candidate] do
    candidate := (candidate + 1) % WORKER_COUNT;
  end;
  return candidate;
end;

function is_peer(w: WorkerId; v: WorkerId): boolean;
begin
  return v != w & members[workers[w].epoch][v];
end;

function has_chunks(w: WorkerId): boolean;
begin
  return exists c: ChunkId do workers[w].queue[c] end;
end;

procedure send_message(w: WorkerId; v: WorkerId; kind: MessageKind; level: Level; chunk: ChunkId);
begin
  alias link: channels[w][v] do
    assert link.length < CHANNEL_CAPACITY "CHANNEL_CAPACITY suffices";
    link.messages[link.length].kind := kind;
    link.messages[link.length].epoch := workers[w].epoch;
    link.messages[link.length].level := level;
    link.messages[link.length].chunk := chunk;
    link.length := link.length + 1;
  end;
end;

procedure remove_message(var link: Channel);
begin
  for i: 0 .. CHANNEL_CAPACITY - 2 do
    link.messages[i] := link.messages[i + 1];
  end;
  undefine link.messages[CHANNEL_CAPACITY - 1];
  link.length := link.length - 1;
end;

procedure store_batch(w: WorkerId; level: Level; chunk: ChunkId);
begin
  workers[w].batch_counts[level][chunk] := workers[w].batch_counts[level][chunk] + 1;
end;

procedure start_level(w: WorkerId; level: Level);
begin
  workers[w].level := level;
  workers[w].phase := level = LEVEL_COUNT ? Finished : Working;
  clear workers[w].drained;
  for c: ChunkId do
    workers[w].queue[c] := level < LEVEL_COUNT & find_owner(workers[w].epoch, level, c) = w;
  end;
end;

procedure answer_steal_request(w: WorkerId; thief: WorkerId; level: Level);
begin
  for c: ChunkId do
    if workers[w].level = level & workers[w].queue[c] then
      workers[w].queue[c] := false;
      send_message(w, thief, StealChunk, level, c);
      return;
    end;
  end;
  send_message(w, thief, StealRefusal, level, 0);
end;

startstate
begin
  undefine channels;
  clear workers;
  clear members;
  clear first_level;
  log_epoch := 1;
  committed_level := 0;
  is_saved := false;
  for w: WorkerId do
    members[1][w] := true;
    for v: WorkerId do
      channels[w][v].length := 0;
    end;
  end;
  for w: WorkerId do
    start_level(w, 0);
  end;
end;

ruleset w: WorkerId do alias self: workers[w] do
  ruleset c: ChunkId do
    rule "expand a chunk" self.phase = Working & self.queue[c] ==>
    var owner: WorkerId;
    begin
      self.queue[c] := false;
      owner := find_owner(self.epoch, self.level + 1, c);
      if owner = w then
        store_batch(w, self.level, c);
      else
        send_message(w, owner, Batch, self.level, c);
      end;
    end;
  end;

  ruleset v: WorkerId do
    rule "request a chunk" self.phase = Working & !has_chunks(w) & is_peer(w, v) & !self.drained[v] ==>
    begin
      self.phase := AwaitingReply;
      send_message(w, v, StealRequest, self.level, 0);
    end;

    -- A message of a later epoch, and a request for a later level, wait for the receiver.
    alias link: channels[v][w] do
      rule "receive a message"
        link.length > 0 & link.messages[0].epoch <= self.epoch
        & (link.messages[0].kind != StealRequest | link.messages[0].epoch < self.epoch
           | link.messages[0].level <= self.level)
      ==>
      var received: Message;
      begin
        received := link.messages[0];
        remove_message(link);
        if self.phase = Standby | (FENCE_EPOCHS & received.epoch < self.epoch) then
          return;
        end;
        switch received.kind
        case Batch:
          store_batch(w, received.level, received.chunk);
        case Marker:
          self.markers[received.level][v] := true;
        case StealRequest:
          answer_steal_request(w, v, received.level);
        case StealChunk, StealRefusal:
          if self.phase = AwaitingReply then
            self.phase := Working;
            self.queue[received.chunk] := received.kind = StealChunk;
            self.drained[v] := received.kind = StealRefusal;
          end;
        end;
      end;
    end;
  end;

  -- Stealing is optional, so this covers rounds with and without it.
  rule "send the markers"
    (self.phase = Working | (!AWAIT_STEAL_REPLY & self.phase = AwaitingReply)) & !has_chunks(w)
  ==>
  begin
    self.phase := AtBarrier;
    clear self.drained;
    for v: WorkerId do
      if is_peer(w, v) then
        send_message(w, v, Marker, self.level, 0);
      end;
    end;
  end;

  rule "close the level"
    self.phase = AtBarrier & forall v: WorkerId do is_peer(w, v) -> self.markers[self.level][v] end
  ==>
  begin
    start_level(w, self.level + 1);
  end;

  rule "commit levels" self.epoch = log_epoch & self.phase != Standby & self.level > committed_level ==>
  begin
    committed_level := self.level;
  end;

  rule "save the result" self.epoch = log_epoch & self.phase = Finished & !is_saved ==>
  begin
    is_saved := true;
  end;

  rule "receive the directive" self.epoch < log_epoch ==>
  begin
    self.epoch := log_epoch;
    clear self.markers;
    if ROLL_BACK_LEVELS then
      clear self.batch_counts;
    end;
    if members[log_epoch][w] then
      start_level(w, first_level[log_epoch]);
    else
      self.phase := Standby;
      clear self.queue;
    end;
  end;
end; end;

-- The new epoch has every worker but `evicted`, so an earlier eviction ends. WORKER_COUNT evicts nobody.
ruleset evicted: 0 .. WORKER_COUNT do
  rule "start an epoch" log_epoch < EPOCH_COUNT & !is_saved ==>
  begin
    log_epoch := log_epoch + 1;
    first_level[log_epoch] := committed_level;
    for w: WorkerId do
      members[log_epoch][w] := w != evicted;
    end;
  end;
end;

invariant "no batch is stored twice"
  forall w: WorkerId do forall l: Level do forall c: ChunkId do
    workers[w].batch_counts[l][c] <= 1
  end end end;

invariant "a closed level lacks no batch"
  forall w: WorkerId do forall l: 0 .. LEVEL_COUNT - 1 do forall c: ChunkId do
    (workers[w].phase != Standby & first_level[workers[w].epoch] <= l & l < workers[w].level
     & find_owner(workers[w].epoch, l + 1, c) = w)
    -> workers[w].batch_counts[l][c] >= 1
  end end end;

liveness "the result is saved" is_saved;

terminal "the run has ended" is_saved;
