//! One follower, with the test as its peers.

use fleetcheck_job::RunSpec;
use futures::FutureExt;
use openraft::EntryPayload;
use redb::{TableDefinition, WriteTransaction};
use tempfile::TempDir;

use super::*;
use crate::config::{ClusterConfig, NodeConfig, Role};
use crate::log::{Run, Submission};
use crate::net::Principal;
use crate::raft::LogMember;
use crate::raft::types::Entry;

async fn load_follower() -> (TempDir, Arc<LogMember>) {
    load_follower_with_peer("127.0.0.1:2").await
}

async fn load_follower_with_peer(peer_address: &str) -> (TempDir, Arc<LogMember>) {
    let directory = tempfile::tempdir().unwrap();
    let nodes = ["127.0.0.1:1", peer_address].map(|address| NodeConfig {
        role: Role::Coordinator,
        address: address.to_owned(),
    });
    let config = ClusterConfig::create(directory.path(), nodes.into(), true).unwrap();
    let store = Store::open(&directory.path().join("log.redb"), "test").unwrap();
    let network = config.create_network(Principal::Node).unwrap();
    let member = LogMember::load(
        0,
        config,
        crate::raft::Disk::start(store).unwrap(),
        Arc::new(network),
        Arc::default(),
        None,
    )
    .await;
    (directory, member.unwrap())
}

/// Node 1 leads every term.
fn create_log_id(term: u64, index: u64) -> LogId {
    LogId::new(Vote::new(term.into(), 1).leader_id, index)
}

/// Replicates a whole log whose entries have `terms`.
fn create_append(terms: &[u64]) -> Request {
    let entries = (0..).zip(terms).map(|(index, &term)| Entry {
        log_id: create_log_id(term, index),
        payload: EntryPayload::Blank,
    });
    let request = AppendEntriesRequest {
        vote: Vote::new_committed((*terms.last().unwrap()).into(), 1),
        prev_log_id: None,
        entries: entries.collect(),
        leader_commit: None,
    };
    Request::Append(request)
}

fn create_admission(incarnation: u64, catch_up_index: u64) -> Option<Admission> {
    let catch_up_log_id = Some(create_log_id(1, catch_up_index));
    Some(Admission {
        incarnation,
        catch_up_log_id,
    })
}

async fn start_transfer(member: &LogMember) -> TransferId {
    let admission = create_admission(member.replica.transport.gate.incarnation, 0);
    match member
        .service
        .answer_request(&Request::ListRuns, admission)
        .await
    {
        Some(Reply::StoredRuns(_, transfer)) => transfer,
        reply => panic!("the reply is {reply:?}"),
    }
}

#[tokio::test]
async fn a_node_stores_once_admitted_and_votes_once_caught_up() {
    let (_directory, member) = load_follower().await;
    let incarnation = member.replica.transport.gate.incarnation;
    let vote = Request::Vote(VoteRequest::new(
        Vote::new(2.into(), 1),
        Some(create_log_id(1, 9)),
    ));
    let ask = async |request: &Request, admission| {
        let reply = member
            .service
            .answer_request(request, admission)
            .await
            .unwrap();
        // The metrics are current once openraft has handled one more request.
        member.replica.raft.with_raft_state(|_| ()).await.unwrap();
        reply
    };
    for admission in [None, create_admission(incarnation ^ 1, 0)] {
        for request in [&create_append(&[1]), &vote] {
            assert!(matches!(
                ask(request, admission).await,
                Reply::NotAdmitted(_)
            ));
        }
    }
    let admission = create_admission(incarnation, 1);
    assert!(matches!(
        ask(&create_append(&[1]), admission).await,
        Reply::Appended(..)
    ));
    assert!(matches!(ask(&vote, None).await, Reply::NotAdmitted(_)));
    assert!(matches!(
        ask(&create_append(&[1, 1]), None).await,
        Reply::Appended(..)
    ));
    assert!(matches!(ask(&vote, None).await, Reply::Vote(reply) if reply.vote_granted));
}

#[tokio::test]
async fn a_permit_holds_for_one_request() {
    let (_directory, member) = load_follower().await;
    let permit = Some(Admission {
        incarnation: member.replica.transport.gate.incarnation,
        catch_up_log_id: None,
    });
    let request = create_append(&[1]);
    let ask = async |admission| member.service.answer_request(&request, admission).await;
    assert!(matches!(ask(permit).await, Some(Reply::Appended(..))));
    assert!(matches!(ask(None).await, Some(Reply::NotAdmitted(_))));
}

#[tokio::test]
async fn a_snapshot_replaces_a_shorter_log_of_a_later_term() {
    let (_directory, member) = load_follower().await;
    let admission = create_admission(member.replica.transport.gate.incarnation, 0);
    member
        .service
        .answer_request(&create_append(&[1, 5, 5]), admission)
        .await
        .unwrap();
    let meta = SnapshotMeta {
        last_log_id: Some(create_log_id(3, 10)),
        ..SnapshotMeta::default()
    };
    let request = Request::InstallSnapshot(
        Vote::new_committed(6.into(), 1),
        meta.clone(),
        Default::default(),
        start_transfer(&member).await,
    );
    let reply = member.service.answer_request(&request, None).await;
    assert!(
        matches!(reply, Some(Reply::SnapshotInstalled(_))),
        "{reply:?}"
    );
    let last_log_id = member
        .replica
        .raft
        .with_raft_state(|state| state.log_ids.last().copied());
    assert_eq!(last_log_id.await.unwrap(), meta.last_log_id);
}

#[tokio::test]
async fn a_failed_write_of_the_runs_of_a_snapshot_stops_the_node() {
    let (_directory, member) = load_follower().await;
    // A table of another type makes the write fail, as a full disk does.
    let table = TableDefinition::<u8, u8>::new("runs");
    let replace_table = |transaction: &WriteTransaction| {
        transaction.delete_table(table)?;
        Ok(transaction.open_table(table).map(drop)?)
    };
    (member
        .replica
        .disk
        .store
        .write(Durability::None, replace_table))
    .unwrap();
    let run = Run::new(1, Arc::new(Submission::new(RunSpec::new("model.m", ""))));
    let admission = create_admission(member.replica.transport.gate.incarnation, 0);
    let request = Request::StoreRuns(vec![run], 0);
    *member.service.transfer.lock().await = Some(0);
    assert!(
        member
            .service
            .answer_request(&request, admission)
            .await
            .is_none()
    );
    let error = member.run().now_or_never().expect("the node has stopped");
    assert!(error.to_string().contains("runs"), "{error}");
}

#[tokio::test]
async fn a_direct_call_for_another_node_is_not_forwarded() {
    let alias = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let (_directory, member) =
        load_follower_with_peer(&alias.local_addr().unwrap().to_string()).await;
    alias.set_nonblocking(true).unwrap();
    let (client, server) = tokio::io::duplex(1024);
    tokio::spawn(member.service.clone().serve_connection(Box::new(server)));
    let (mut reader, mut writer) = split_into_frames(Box::new(client), MAX_FRAME_BYTES);
    let transport = &member.replica.transport;
    let frame = CallFrame {
        message: transport.create_message(Request::Campaign),
        calls: vec![(0, transport.create_target(1))],
        timeout: Duration::from_secs(1),
        may_relay: false,
    };
    writer.send_message(&frame).await.unwrap();
    while reader
        .receive_message::<ReplyFrame>()
        .await
        .unwrap()
        .is_empty()
    {}
    assert_eq!(
        alias.accept().unwrap_err().kind(),
        io::ErrorKind::WouldBlock
    );
}

/// A log without committed entries verifies the leaders of two histories.
#[tokio::test]
async fn only_the_last_transfer_stores_runs_and_installs_its_snapshot() {
    let (_directory, member) = load_follower().await;
    let admission = create_admission(member.replica.transport.gate.incarnation, 0);
    let ask = async |request| member.service.answer_request(&request, admission).await;
    let store_run = async |model, transfer| {
        let run = Run::new(1, Arc::new(Submission::new(RunSpec::new("model.m", model))));
        ask(Request::StoreRuns(vec![run], transfer)).await.is_some()
    };
    let install_snapshot = async |transfer| {
        let meta = SnapshotMeta {
            last_log_id: Some(create_log_id(1, 10)),
            ..SnapshotMeta::default()
        };
        let vote = Vote::new_committed(1.into(), 1);
        (ask(Request::InstallSnapshot(
            vote,
            meta,
            Default::default(),
            transfer,
        ))
        .await)
            .is_some()
    };
    let (lost, current) = (start_transfer(&member).await, start_transfer(&member).await);
    assert!(store_run("current", current).await);
    assert!(!store_run("lost", lost).await, "a delayed chunk was stored");
    assert!(!install_snapshot(lost).await);
    assert!(install_snapshot(current).await);
}
