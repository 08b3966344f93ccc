//! The frame reader as a fuzz target. An input is a byte that selects the message type, and a
//! stream of frames.

use std::io::Cursor;
use std::sync::Arc;
use std::time::Duration;

use fleetcheck_engine::LedgerUpdate;
use fleetcheck_job::{RunResult, RunSpec};
use fleetcheck_protocol::message::{
    Envelope, LeaderMessage, WorkerMessage, decode_message, encode_message,
};
use futures::executor::block_on;
use openraft::EntryPayload;
use openraft::raft::AppendEntriesRequest;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::messages::{CallFrame, Message, PollResponse, Reply, ReplyFrame, Request};
use super::term::{LogId, Vote};
use super::types::{Entry, Payload};
use crate::api;
use crate::log::{Command, LogState, Outcome, Submission};
use crate::net::split_into_frames;

const MAX_FRAME_BYTES: usize = 1 << 20;
const MESSAGE_TYPE_COUNT: u8 = 7;

/// Decodes the frames of `input`, and returns the number of messages before the first error.
pub fn read_frames(input: &[u8]) -> usize {
    let Some((message_type, stream)) = input.split_first() else {
        return 0;
    };
    match message_type % MESSAGE_TYPE_COUNT {
        0 => read_messages(stream, apply_commands),
        1 => read_messages::<ReplyFrame>(stream, drop),
        2 => read_messages::<api::Request>(stream, drop),
        3 => read_messages::<api::Response>(stream, drop),
        4 => read_messages::<Envelope>(stream, drop),
        5 => read_messages::<WorkerMessage>(stream, drop),
        _ => read_messages::<LeaderMessage>(stream, drop),
    }
}

fn read_messages<T: Serialize + DeserializeOwned>(stream: &[u8], handle_message: fn(T)) -> usize {
    let stream = Box::new(Cursor::new(stream.to_vec()));
    let (mut reader, _) = split_into_frames(stream, MAX_FRAME_BYTES);
    let messages = std::iter::from_fn(|| block_on(reader.receive_message::<T>()).ok());
    messages
        .inspect(check_round_trip)
        .map(handle_message)
        .count()
}

/// A node forwards and stores what it decoded, so the next reader must decode the same message.
fn check_round_trip<T: Serialize + DeserializeOwned>(message: &T) {
    let bytes = encode_message(message);
    let decoded: T = decode_message(&bytes).expect("an encoded message decodes");
    assert_eq!(encode_message(&decoded), bytes);
}

/// A committed command that panics would stop every node, again after each restart.
fn apply_commands(frame: CallFrame) {
    let Request::Append(request) = &frame.message.request else {
        return;
    };
    let mut state = LogState::default();
    for entry in &request.entries {
        if let EntryPayload::Normal(Payload::Run(command)) = &entry.payload {
            let previous_state = state.clone();
            if state.apply_command(command.clone()).is_err() {
                assert_eq!(encode_message(&state), encode_message(&previous_state));
            }
        }
    }
}

/// Returns a valid input for the message type that `seed` selects.
pub fn generate_frames(seed: u64) -> Vec<u8> {
    let submission = Arc::new(Submission {
        key: "key".to_owned(),
        submitted_at_ms: 1,
        ..Submission::new(RunSpec::new("model.m", "var b: boolean;"))
    });
    let message_type = seed as u8 % MESSAGE_TYPE_COUNT;
    let payload = match message_type {
        0 => encode_message(&create_append(submission)),
        1 => encode_message(&vec![(1_u64, Some(Reply::Poll(PollResponse::default())))]),
        2 => encode_message(&api::Request::Submit(submission)),
        // Zeros decode to the first variant of any type, with empty fields.
        _ => vec![0; 32],
    };
    let length = (payload.len() as u32).to_be_bytes();
    [&[message_type][..], &length, &payload].concat()
}

/// Returns the entries of one whole run.
fn create_append(submission: Arc<Submission>) -> CallFrame {
    let (run, epoch, levels) = (
        1,
        1,
        vec![fleetcheck_engine::LedgerEntry::Strategy(Default::default())],
    );
    let result = RunResult::create_incomplete(&submission.spec, &levels, "reason");
    let members = vec![1];
    let update = LedgerUpdate {
        first_level: 0,
        levels,
    };
    let outcome = Outcome::Result(Arc::new(result));
    let commands = [
        Command::create_submit(Arc::unwrap_or_clone(submission)),
        Command::StartEpoch {
            run,
            epoch,
            members,
            build_id: String::new(),
            started_at_ms: None,
        },
        Command::AppendLedger { run, epoch, update },
        Command::FinishRun {
            run,
            epoch,
            outcome,
            ending: None,
        },
    ];
    let vote = Vote::new_committed(1.into(), 1);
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
        message: Arc::new(Message {
            leader: Some(vote),
            is_large: false,
            request: Request::Append(request),
        }),
        calls: Vec::new(),
        timeout: Duration::from_secs(1),
        may_relay: false,
    }
}
