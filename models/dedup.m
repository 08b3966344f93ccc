-- Delivery from an outbox to a receiver whose deduplication records expire.
--
-- A relay resends each row until it is acknowledged, then deletes it and tells the receiver that
-- the row is retired. The network loses, duplicates and reorders messages, and holds a delivery
-- for at most MESSAGE_LIFETIME ticks. The receiver keeps a record for RETENTION ticks after the
-- row's retirement, so the record outlives every copy.

const
  -- Bounds.
  UPDATE_COUNT: 2;
  CRASH_LIMIT: 1;
  FAILURE_LIMIT: 1; -- Failed writes at the receiver.
  MESSAGE_LIFETIME: 2;

  -- Protocol rules. A RETENTION below MESSAGE_LIFETIME, or any one rule set to false, doubles or
  -- loses an update.
  RETENTION: 2;
  RETAIN_UNTIL_RETIRED: true; -- False: retention starts when the update is applied.
  KEEP_KEY_ON_RESTART: true;  -- False: the key includes the relay's session.
  RECORD_WITH_EFFECT: true;   -- False: the record survives a failed write of the effect.
  ACKNOWLEDGE_EACH_ROW: true; -- False: an acknowledgement also deletes every earlier row.

type
  UpdateId: 0 .. UPDATE_COUNT - 1;
  Session: 0 .. CRASH_LIMIT;
  RelayPhase: enum { Unsent, Sent, Acknowledged };

var
  -- Durable state of the source. Every update is committed at the start.
  outbox: array [UpdateId] of boolean;
  session: Session; -- Counts the relay's restarts.

  -- Durable state of the receiver, by key. A key is an update and a session.
  dedup_records: array [UpdateId] of array [Session] of record
    is_present: boolean;
    ticks_left: 1 .. RETENTION; -- Undefined until retention starts.
  end;

  -- Volatile state, which a crash clears.
  relay: array [UpdateId] of RelayPhase;

  -- Messages in flight. A delivery holds the ticks left to its newest copy, or 0 if there is none.
  deliveries: array [UpdateId] of array [Session] of 0 .. MESSAGE_LIFETIME;
  ack_in_flight: array [UpdateId] of boolean;

  -- History, which only properties and bounds read.
  delivery_count: array [UpdateId] of 0 .. 2;
  was_sent_before_crash: array [UpdateId] of boolean;
  failure_count: 0 .. FAILURE_LIMIT;

procedure insert_record(u: UpdateId; s: Session);
begin
  dedup_records[u][s].is_present := true;
  if !RETAIN_UNTIL_RETIRED then dedup_records[u][s].ticks_left := RETENTION; end;
end;

startstate "full outbox"
begin
  session := 0;
  for u: UpdateId do
    outbox[u] := true;
    relay[u] := Unsent;
    for s: Session do dedup_records[u][s].is_present := false; end;
  end;
  clear deliveries;
  clear ack_in_flight;
  clear delivery_count;
  clear was_sent_before_crash;
  failure_count := 0;
end;

-- Relay.

ruleset u: UpdateId do
  rule "relay sends delivery"
    outbox[u] & relay[u] != Acknowledged
  ==> begin
    cover "resend after crash" was_sent_before_crash[u] & delivery_count[u] > 0;
    deliveries[u][KEEP_KEY_ON_RESTART ? 0 : session] := MESSAGE_LIFETIME;
    relay[u] := Sent;
  end;

  rule "relay receives acknowledgement"
    relay[u] = Sent & ack_in_flight[u]
  ==> begin
    ack_in_flight[u] := false;
    relay[u] := Acknowledged;
  end;

  rule "relay deletes row"
    outbox[u] & relay[u] = Acknowledged
  ==> begin
    for row: UpdateId do
      if row = u | (row < u & !ACKNOWLEDGE_EACH_ROW) then outbox[row] := false; end;
    end;
  end;

  rule "network drops acknowledgement"
    ack_in_flight[u]
  ==> begin
    ack_in_flight[u] := false;
  end;
end;

rule "relay crashes and restarts"
  session < CRASH_LIMIT
==> begin
  session := session + 1;
  for u: UpdateId do
    if relay[u] != Unsent then was_sent_before_crash[u] := true; end;
    relay[u] := Unsent;
  end;
end;

-- Receiver and network. A delivery stays in flight until it is dropped, so it can arrive twice.

ruleset u: UpdateId; s: Session do
  alias dedup_record: dedup_records[u][s] do
    rule "receiver handles delivery"
      deliveries[u][s] > 0
    ==> begin
      cover "duplicate after retirement is suppressed" dedup_record.is_present & !outbox[u];
      if !dedup_record.is_present then
        insert_record(u, s);
        delivery_count[u] := delivery_count[u] + 1;
      end;
      ack_in_flight[u] := true;
    end;

    rule "receiver fails to write effect"
      deliveries[u][s] > 0 & !dedup_record.is_present & failure_count < FAILURE_LIMIT
    ==> begin
      failure_count := failure_count + 1;
      if !RECORD_WITH_EFFECT then insert_record(u, s); end;
    end;

    rule "receiver learns of retirement"
      !outbox[u] & dedup_record.is_present & isundefined(dedup_record.ticks_left)
    ==> begin
      dedup_record.ticks_left := RETENTION;
    end;

    rule "network drops delivery"
      deliveries[u][s] > 0
    ==> begin
      deliveries[u][s] := 0;
    end;
  end;
end;

rule "clock ticks"
begin
  for u: UpdateId do
    for s: Session do
      if deliveries[u][s] > 0 then deliveries[u][s] := deliveries[u][s] - 1; end;
      alias dedup_record: dedup_records[u][s] do
        if !isundefined(dedup_record.ticks_left) then
          cover "record expires" dedup_record.ticks_left = 1;
          if dedup_record.ticks_left = 1 then
            dedup_record.is_present := false;
            undefine dedup_record.ticks_left;
          else
            dedup_record.ticks_left := dedup_record.ticks_left - 1;
          end;
        end;
      end;
    end;
  end;
end;

-- Properties.

ruleset u: UpdateId do
  invariant "update is never delivered twice"
    delivery_count[u] <= 1;

  invariant "committed update is never lost"
    outbox[u] | delivery_count[u] > 0;

  liveness "update can still be delivered"
    delivery_count[u] = 1 & !outbox[u];
end;

terminal "outbox is empty" forall u: UpdateId do !outbox[u] end;
