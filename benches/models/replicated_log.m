-- A leader-based replicated log in the style of Raft, over lossy channels of one message each.
--
-- Benchmark for wide states with correlated parts: about 1,000 bits, most of them log entries that
-- are copied between three replicas and the messages in flight.

const
  MAX_TERM: 2;
  REQUEST_LIMIT: 3;
  KEY_COUNT: 1;
  LOG_CAPACITY: 6;

type
  Replica: 0 .. 2;
  Term: 0 .. MAX_TERM;
  LogIndex: 0 .. LOG_CAPACITY - 1;
  LogLength: 0 .. LOG_CAPACITY;
  Key: 0 .. KEY_COUNT - 1;
  Entry: record
    term: Term;
    origin: Replica;
    key: Key;
    value: 0 .. 254;
    request: 0 .. 6;
  end;
  Log: record length: LogLength; entries: array [LogIndex] of Entry; end;
  Role: enum { Follower, Candidate, Leader };
  MessageKind: enum { RequestVote, GrantVote, Append, Acknowledge };
  Message: record
    kind: MessageKind;       -- Undefined if the channel is empty.
    term: Term;
    commit_length: LogLength;
    log: Log;
  end;

var
  replicas: array [Replica] of record
    role: Role;
    term: Term;
    commit_length: LogLength;
    log: Log;
  end;
  channels: array [Replica] of array [0 .. 1] of Message; -- By sender, then by peer.
  request_count: 0 .. REQUEST_LIMIT;

function get_peer(r: Replica; peer: 0 .. 1): Replica;
begin
  return (r + peer + 1) % 3;
end;

function get_last_term(log: Log): Term;
begin
  return log.length = 0 ? 0 : log.entries[log.length - 1].term;
end;

function is_at_least_as_recent(left, right: Log): boolean;
begin
  return get_last_term(left) > get_last_term(right)
    | (get_last_term(left) = get_last_term(right) & left.length >= right.length);
end;

procedure send_message(var channel: Message; kind: MessageKind; r: Replica);
begin
  channel.kind := kind;
  channel.term := replicas[r].term;
  channel.commit_length := replicas[r].commit_length;
  channel.log := replicas[r].log;
end;

startstate "no leader"
begin
  for r: Replica do
    replicas[r].role := Follower;
    replicas[r].term := 0;
    replicas[r].commit_length := 0;
    replicas[r].log.length := 0;
  end;
  request_count := 0;
end;

ruleset r: Replica do
  alias replica: replicas[r] do
    rule "replica starts election"
      replica.role != Leader & replica.term < MAX_TERM
    ==> begin
      replica.role := Candidate;
      replica.term := replica.term + 1;
      for peer: 0 .. 1 do send_message(channels[r][peer], RequestVote, r); end;
    end;

    ruleset key: Key do
      rule "leader accepts request"
        replica.role = Leader & request_count < REQUEST_LIMIT & replica.log.length < LOG_CAPACITY
      ==> begin
        alias entry: replica.log.entries[replica.log.length] do
          entry.term := replica.term;
          entry.origin := r;
          entry.key := key;
          entry.value := (37 * request_count + 11 * key + r) % 255;
          entry.request := request_count;
        end;
        replica.log.length := replica.log.length + 1;
        request_count := request_count + 1;
      end;
    end;

    ruleset peer: 0 .. 1 do
      -- The peer answers on its channel to r.
      alias
        channel: channels[r][peer];
        receiver: replicas[get_peer(r, peer)];
        reply: channels[get_peer(r, peer)][1 - peer]
      do
        rule "leader sends log"
          replica.role = Leader & isundefined(channel.kind)
        ==> begin
          send_message(channel, Append, r);
        end;

        rule "channel loses message"
          !isundefined(channel.kind)
        ==> begin
          undefine channel;
        end;

        rule "replica handles vote request"
          !isundefined(channel.kind) & channel.kind = RequestVote & channel.term > receiver.term
        ==> begin
          receiver.term := channel.term;
          receiver.role := Follower;
          if is_at_least_as_recent(channel.log, receiver.log) then
            send_message(reply, GrantVote, get_peer(r, peer));
          end;
          undefine channel;
        end;

        rule "candidate wins election"
          !isundefined(channel.kind) & channel.kind = GrantVote
            & channel.term = receiver.term & receiver.role = Candidate
        ==> begin
          receiver.role := Leader;
          undefine channel;
        end;

        rule "follower copies log"
          !isundefined(channel.kind) & channel.kind = Append & channel.term >= receiver.term
        ==> begin
          receiver.term := channel.term;
          receiver.role := Follower;
          receiver.log := channel.log;
          if channel.commit_length > receiver.commit_length then
            receiver.commit_length := channel.commit_length;
          end;
          send_message(reply, Acknowledge, get_peer(r, peer));
          undefine channel;
        end;

        rule "leader commits entries"
          !isundefined(channel.kind) & channel.kind = Acknowledge & channel.term = receiver.term
            & receiver.role = Leader & channel.log.length > receiver.commit_length
            & get_last_term(channel.log) = receiver.term
        ==> begin
          receiver.commit_length := channel.log.length;
          undefine channel;
        end;
      end;
    end;
  end;
end;

-- Keeps states in which every election has failed free of deadlocks.
rule "cluster restarts"
  forall r: Replica do replicas[r].term = MAX_TERM & replicas[r].role != Leader end
==> begin
  undefine replicas;
  undefine channels;
  for r: Replica do
    replicas[r].role := Follower;
    replicas[r].term := 0;
    replicas[r].commit_length := 0;
    replicas[r].log.length := 0;
  end;
  request_count := 0;
end;

ruleset r: Replica; peer: 0 .. 1 do
  alias left: replicas[r]; right: replicas[get_peer(r, peer)] do
    invariant "a term has one leader"
      left.role = Leader & right.role = Leader -> left.term != right.term;

    invariant "committed entries agree"
      forall i: LogIndex do
        i < left.commit_length & i < right.commit_length -> left.log.entries[i] = right.log.entries[i]
      end;
  end;
end;
