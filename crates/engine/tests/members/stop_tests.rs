//! An abort ends a computation on a single state.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use fleetcheck_engine::{EngineError, Participant, Tuning};
use fleetcheck_testkit::members::Cluster;
use fleetcheck_testkit::members::models::create_problem;

/// The four nodes of each hub form one ring or two. Refinement cannot tell those hubs apart, so the
/// canonical form of the last state has 705,432 candidates.
const HUBS: &str = "
    type Hub: scalarset(22); Node: scalarset(88);
    var successor: array [Node] of Node; owner: array [Node] of Hub;
        node_number: array [Node] of 0 .. 88; hub_number: array [Hub] of 0 .. 88;
        head: Node; hub: Hub; count: 0 .. 88; is_complete: boolean;
    startstate
      for n: Node do successor[n] := n; node_number[n] := 0; end;
      for h: Hub do hub_number[h] := 0; end;
      count := 0; is_complete := false;
    end;
    ruleset h: Hub do rule count < 88 & isundefined(hub) & hub_number[h] = 0 ==>
      hub := h; hub_number[h] := count + 1;
    end; end;
    ruleset n: Node do rule !isundefined(hub) & node_number[n] = 0 ==>
      if count % 4 = 0 | count % 8 = 2 then head := n;
      else successor[n] := successor[head]; successor[head] := n; end;
      count := count + 1; node_number[n] := count; owner[n] := hub;
      if count % 4 = 0 then undefine hub; undefine head; end;
    end; end;
    rule count = 88 & !is_complete ==>
      for n: Node do node_number[n] := 0; end;
      for h: Hub do hub_number[h] := 0; end;
      is_complete := true;
    end;
    terminal is_complete;";

#[test]
fn an_abort_ends_a_slow_canonical_form() {
    let mut cluster = Cluster::new(&create_problem(HUBS, Tuning::default()), 1);
    cluster.run_levels(110);
    let (cluster, (sender, receiver)) = (Arc::new(cluster), mpsc::channel());
    let computing_cluster = Arc::clone(&cluster);
    std::thread::spawn(move || sender.send(computing_cluster.compute_round()));
    assert!(receiver.recv_timeout(Duration::from_millis(200)).is_err());
    cluster.members[0].engine.abort_epoch();
    let result = receiver.recv_timeout(Duration::from_secs(30)).unwrap();
    assert!(matches!(result, Err(EngineError::Aborted)), "{result:?}");
}
