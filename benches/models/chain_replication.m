-- Chain replication of a key-value store. A write enters at the head, is logged and applied by
-- each replica in turn, and is acknowledged from the tail back to the head.
--
-- Benchmark for wide states: every replica holds a log, an inbox and a store of records with
-- 24-bit checksums, over 1,000 bits in all.

const
  REPLICA_COUNT: 4;
  WRITE_LIMIT: 6;
  KEY_COUNT: 3;
  INBOX_CAPACITY: 2;

  TAIL: REPLICA_COUNT - 1;
  CHECKSUM_MODULUS: 16777213;

type
  Replica: 0 .. TAIL;
  Key: 0 .. KEY_COUNT - 1;
  Sequence: 1 .. WRITE_LIMIT;
  LogLength: 0 .. WRITE_LIMIT;
  Checksum: 0 .. CHECKSUM_MODULUS - 1;

  Entry: record
    sequence: Sequence;
    key: Key;
    checksum: Checksum; -- Covers this entry and all earlier ones.
  end;

var
  replicas: array [Replica] of record
    inbox: array [1 .. INBOX_CAPACITY] of Entry;
    inbox_length: 0 .. INBOX_CAPACITY;
    log: array [Sequence] of Entry;
    logged_count: LogLength;
    forwarded_count: LogLength;
    acknowledged_count: LogLength;
    store: array [Key] of Entry;
  end;
  write_count: LogLength;
  last_checksum: Checksum;

procedure enqueue_entry(r: Replica; entry: Entry);
begin
  replicas[r].inbox_length := replicas[r].inbox_length + 1;
  replicas[r].inbox[replicas[r].inbox_length] := entry;
end;

procedure dequeue_entry(r: Replica);
begin
  for i: 2 .. INBOX_CAPACITY do replicas[r].inbox[i - 1] := replicas[r].inbox[i]; end;
  undefine replicas[r].inbox[INBOX_CAPACITY];
  replicas[r].inbox_length := replicas[r].inbox_length - 1;
end;

procedure reset_chain();
begin
  undefine replicas;
  for r: Replica do
    replicas[r].inbox_length := 0;
    replicas[r].logged_count := 0;
    replicas[r].forwarded_count := 0;
    replicas[r].acknowledged_count := 0;
  end;
  write_count := 0;
  last_checksum := 1;
end;

startstate "empty chain"
begin
  reset_chain();
end;

ruleset k: Key do
  rule "client writes key"
    write_count < WRITE_LIMIT & replicas[0].inbox_length < INBOX_CAPACITY
  ==> var entry: Entry; begin
    write_count := write_count + 1;
    last_checksum := (last_checksum % 524287) * 31 + k + write_count;
    entry.sequence := write_count;
    entry.key := k;
    entry.checksum := last_checksum;
    enqueue_entry(0, entry);
  end;
end;

ruleset r: Replica do
  alias replica: replicas[r] do
    rule "replica logs entry"
      replica.inbox_length > 0
    ==> begin
      replica.logged_count := replica.logged_count + 1;
      assert "entries arrive in order" replica.inbox[1].sequence = replica.logged_count;
      replica.log[replica.logged_count] := replica.inbox[1];
      dequeue_entry(r);
    end;

    rule "replica applies and forwards entry"
      replica.forwarded_count < replica.logged_count
        & (r = TAIL | replicas[r + 1].inbox_length < INBOX_CAPACITY)
    ==> begin
      replica.forwarded_count := replica.forwarded_count + 1;
      alias entry: replica.log[replica.forwarded_count] do
        replica.store[entry.key] := entry;
        if r < TAIL then enqueue_entry(r + 1, entry); end;
      end;
    end;

    rule "replica acknowledges entry"
      replica.acknowledged_count
        < (r = TAIL ? replica.forwarded_count : replicas[r + 1].acknowledged_count)
    ==> begin
      replica.acknowledged_count := replica.acknowledged_count + 1;
    end;
  end;
end;

-- Keeps the final states free of deadlocks without adding a state.
rule "chain is reset"
  replicas[0].acknowledged_count = WRITE_LIMIT
==> begin
  reset_chain();
end;

ruleset r: 1 .. TAIL do
  invariant "log is a prefix of the predecessor's log"
    forall s: Sequence do
      s <= replicas[r].logged_count -> replicas[r].log[s] = replicas[r - 1].log[s]
    end;
end;

invariant "acknowledged write is on the tail"
  replicas[0].acknowledged_count <= replicas[TAIL].forwarded_count;
