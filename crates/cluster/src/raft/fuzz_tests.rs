//! Seeded fuzzing of the frame reader, with the messages of members and clients.

use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_job::{RunResult, RunSpec};
use fleetcheck_testkit::mutation::mutate_bytes;
use fleetcheck_testkit::seeds::{Statistics, check_seeds};
use futures::executor::block_on;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::messages::{CallFrame, Position, Reply, Request};
use super::types::{Entry, LogId, Payload, Vote};
use crate::api;
use crate::log::{Command, Outcome, Submission};
use crate::net::split_into_frames;

const MAX_FRAME_BYTES: usize = 1 << 20;

fn read_mutated_frame<T: Serialize + DeserializeOwned>(
    message: &T,
    seed: u64,
    statistics: &Statistics,
) {
    let mut payload = postcard::to_stdvec(message).unwrap();
    mutate_bytes(&mut payload, seed);
    let mut bytes = [&(payload.len() as u32).to_be_bytes(), &payload[..]].concat();
    if seed.is_multiple_of(4) {
        mutate_bytes(&mut bytes, !seed);
    }
    let (mut reader, _) = split_into_frames(Box::new(Cursor::new(bytes)), MAX_FRAME_BYTES);
    let result = block_on(reader.receive_message::<T>());
    statistics.count_case(if result.is_ok() { "decoded" } else { "refused" });
}

fn create_append(commands: Vec<Command>) -> CallFrame {
    let vote = Vote::new_committed(1, 1);
    let entries = (0..).zip(commands).map(|(index, command)| Entry {
        log_id: LogId::new(vote.leader_id, index),
        payload: EntryPayload::Normal(Payload::Run(command)),
    });
    let request = AppendEntriesRequest {
        vote,
        prev_log_id: None,
        entries: entries.collect(),
        leader_commit: None,
    };
    CallFrame {
        request: Arc::new(Request::Append {
            request,
            leader_address: "leader".to_owned(),
        }),
        calls: Vec::new(),
        timeout: Duration::from_secs(1),
    }
}

#[test]
fn a_mutated_frame_is_refused_or_decoded() {
    let spec = RunSpec::new("model.m", "var b: boolean;");
    let result = RunResult::create_incomplete(&spec, &[Default::default()], "reason");
    let submission = Arc::new(Submission {
        key: "key".to_owned(),
        submitted_at_ms: 1,
        ..Submission::new(spec)
    });
    let finish = Command::FinishRun {
        run: 1,
        epoch: 1,
        outcome: Outcome::Result(Arc::new(result)),
    };
    let append = create_append(vec![Command::Submit(submission.clone()), finish]);
    let replies = vec![(1_u64, Some(Reply::Position(Position::default())))];
    let request = api::Request::Submit(submission);
    let statistics = check_seeds(10_000, |seed, statistics| {
        read_mutated_frame(&append, seed, statistics);
        read_mutated_frame(&replies, seed, statistics);
        read_mutated_frame(&request, seed, statistics);
    });
    statistics.assert_cases_occur(&["decoded", "refused"]);
}
