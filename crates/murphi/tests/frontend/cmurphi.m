-- Clients ask a server for a lock over a network that reorders messages.
const
  CLIENT_COUNT: 2;
  CHECKS_OWNER: true;

type
  Client: scalarset(CLIENT_COUNT);
  Node: union { enum { Server }, Client };
  Kind: enum { Request, Grant, Release };
  Message: record kind: Kind; source, target: Node; end;

var
  network: multiset [2 * CLIENT_COUNT] of Message;
  waiting, holders: multiset [CLIENT_COUNT] of Client;
  owner: Node;

procedure send(kind: Kind; source, target: Node);
var message: Message;
begin
  message.kind := kind;
  message.source := source;
  message.target := target;
  MultisetAdd(message, network);
end;

startstate begin
  clear network;
  owner := Server;
end;

ruleset c: Client do
  rule "client requests"
    MultisetCount(i: waiting, waiting[i] = c) + MultisetCount(i: holders, holders[i] = c) = 0
  ==> begin
    MultisetAdd(c, waiting);
    send(Request, c, Server);
  end;
end;

choose i: holders do
  rule "client releases" true ==> begin
    send(Release, UNDEFINED, Server);
    MultisetRemove(i, holders);
  end;
endchoose;

choose i: network do
  alias message: network[i] do
    rule "server grants"
      message.kind = Request & (owner = Server | !CHECKS_OWNER)
    ==> begin
      owner := message.source;
      MultisetRemove(i, network);
      send(Grant, Server, owner);
    end;

    rule "server frees" message.kind = Release ==> begin
      owner := Server;
      MultisetRemove(i, network);
    end;

    rule "client acquires" IsMember(message.target, Client) ==> begin
      MultisetRemovePred(j: waiting, waiting[j] = message.target);
      MultisetAdd(message.target, holders);
      MultisetRemove(i, network);
    end;
  end;
end;

invariant "mutual exclusion"
  forall a: Client; b: Client do
    a = b | MultisetCount(i: holders, holders[i] = a | holders[i] = b) <= 1
  end;
liveness "the lock can be free" owner = Server;
