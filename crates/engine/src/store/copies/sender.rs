//! The owner's side of the copy stream. It reads no file, so that a round can ask for its status.

use std::collections::{BTreeMap, BTreeSet};

use super::message::{Messages, Reply, Request, RunPart};
use crate::store::chain::{ChainId, RunKind, RunRef};
use crate::store::chain_store::ChainStore;

/// The bytes in transit to one holder. They delay the batches on its link, and wait in its memory.
const WINDOW_BYTES: u64 = 512 << 10;
const PART_BYTES: u64 = 256 << 10;
/// A stream that fails again is reopened after twice as many new runs as the last time, up to this many.
const MAX_RETRY_DELAY: u32 = 64;

/// In the order in which chains get the window of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HolderRole {
    /// It is about to become the owner.
    Target,
    Full,
    Levels,
}

#[derive(Default)]
pub struct CopyPlan {
    /// The holders of each owned chain.
    pub holders: BTreeMap<ChainId, BTreeMap<u32, HolderRole>>,
    /// The chains that the member has without being a holder, and their owners.
    pub surplus: Vec<(ChainId, u32)>,
}

/// The holders of one chain that get every run. Those in neither list have refused it.
#[derive(Debug, Default, PartialEq)]
pub struct CopyStatus {
    pub current: Vec<u32>,
    pub lagging: Vec<u32>,
}

#[derive(Default)]
enum Phase {
    #[default]
    Closed,
    Opening,
    Open,
    /// Until the chain has got this many more runs.
    Refused(u32),
}

struct Stream {
    role: HolderRole,
    phase: Phase,
    /// The checksums of the holder's runs, once it has received what is in transit.
    sent: Vec<u64>,
    /// The last of those that it has confirmed.
    stored: Option<u64>,
    /// The run that follows `sent`, and how many of its bytes have been sent.
    partial_run: Option<(u64, u64)>,
    /// Since the last run that the holder has stored.
    failure_count: u32,
}

impl Stream {
    /// Returns the runs of `runs` that the holder needs, and the index of the first that has not been sent.
    fn compare_runs<'a>(&self, runs: &'a [RunRef]) -> (&'a [RunRef], usize) {
        let runs = match self.role {
            HolderRole::Levels => &runs[..runs.partition_point(|run| run.kind == RunKind::Levels)],
            _ => runs,
        };
        // Each checksum covers the preceding ones, so the lists agree up to some index and differ from there.
        let common =
            (0..runs.len().min(self.sent.len())).rfind(|&it| runs[it].checksum == self.sent[it]);
        (runs, common.map_or(0, |index| index + 1))
    }

    fn is_current(&self, runs: &[RunRef]) -> bool {
        let (runs, sent_count) = self.compare_runs(runs);
        let is_stored =
            matches!(self.phase, Phase::Open) && self.stored == self.sent.last().copied();
        runs.is_empty() || sent_count == runs.len() && is_stored
    }

    /// One failure may be a race with a change of the chain, so it is retried at once.
    fn record_failure(&mut self) {
        self.phase = match self.failure_count {
            0 => Phase::Closed,
            count => Phase::Refused(2_u32.saturating_pow(count - 1).min(MAX_RETRY_DELAY)),
        };
        self.failure_count += 1;
    }

    fn has_failed(&self) -> bool {
        self.failure_count > 1
    }
}

#[derive(Default)]
struct OwnedChain {
    runs: Vec<RunRef>,
    streams: BTreeMap<u32, Stream>,
}

/// A part that has its credit, and whose bytes are yet to be read.
pub struct PendingRead(u32, RunPart);

impl PendingRead {
    pub fn execute(self, chains: &ChainStore, messages: &mut Messages) {
        let Self(holder, mut part) = self;
        match chains.read_run_bytes(
            &part.id,
            part.run.checksum,
            part.offset,
            part.length as usize,
        ) {
            Ok(bytes) => part.bytes = bytes.into(),
            Err(error) => tracing::debug!(holder, "cannot read a run for its holder: {error}"),
        }
        messages.push_request(holder, Request::Data(part));
    }
}

#[derive(Default)]
pub struct Sender {
    chains: BTreeMap<ChainId, OwnedChain>,
    bytes_in_transit: BTreeMap<u32, u64>,
    /// The members that have reported a surplus copy of each chain.
    surplus_holders: BTreeMap<ChainId, BTreeSet<u32>>,
    unreported_surplus: Vec<(ChainId, u32)>,
}

impl Sender {
    pub fn set_plan(&mut self, plan: CopyPlan) {
        self.chains.retain(|id, _| plan.holders.contains_key(id));
        for (id, roles) in plan.holders {
            let streams = &mut self.chains.entry(id).or_default().streams;
            streams.retain(|holder, _| roles.contains_key(holder));
            for (holder, role) in roles {
                let create_stream = || Stream {
                    role,
                    phase: Phase::Closed,
                    sent: Vec::new(),
                    stored: None,
                    partial_run: None,
                    failure_count: 0,
                };
                streams.entry(holder).or_insert_with(create_stream).role = role;
            }
        }
        self.unreported_surplus = plan.surplus;
    }

    pub fn refresh_chains(&mut self, store: &ChainStore) {
        for (id, chain) in &mut self.chains {
            let previous = std::mem::replace(&mut chain.runs, store.list_runs(id));
            for stream in
                (chain.streams.values_mut()).filter(|_| previous.last() != chain.runs.last())
            {
                match &mut stream.phase {
                    Phase::Refused(1) => stream.phase = Phase::Closed,
                    Phase::Refused(count) => *count -= 1,
                    _ => {}
                }
            }
        }
    }

    pub fn get_status(&self, id: &ChainId, store: &ChainStore) -> CopyStatus {
        let (runs, mut status) = (store.list_runs(id), CopyStatus::default());
        let streams = self.chains.get(id).into_iter().flat_map(|it| &it.streams);
        for (&holder, stream) in streams.filter(|(_, it)| it.role != HolderRole::Levels) {
            match stream.is_current(&runs) {
                _ if stream.has_failed() => {}
                true => status.current.push(holder),
                false => status.lagging.push(holder),
            }
        }
        status
    }

    fn find_stream(&mut self, id: &ChainId, holder: u32) -> Option<&mut Stream> {
        self.chains.get_mut(id)?.streams.get_mut(&holder)
    }

    pub fn handle_reply(&mut self, holder: u32, reply: Reply) {
        match reply {
            Reply::Credit(byte_count) => {
                let bytes = self.bytes_in_transit.entry(holder).or_default();
                *bytes = bytes.saturating_sub(byte_count);
            }
            Reply::Surplus(id) => _ = self.surplus_holders.entry(id).or_default().insert(holder),
            Reply::Runs(id, checksums) => {
                if let Some(stream) = self.find_stream(&id, holder)
                    && matches!(stream.phase, Phase::Opening)
                {
                    (stream.stored, stream.partial_run) = (checksums.last().copied(), None);
                    (stream.phase, stream.sent) = (Phase::Open, checksums);
                }
            }
            // In the other phases these answer parts that were sent before the last failure.
            Reply::Stored(id, checksum) => {
                if let Some(stream) = self.find_stream(&id, holder)
                    && matches!(stream.phase, Phase::Open)
                {
                    (stream.stored, stream.failure_count) = (Some(checksum), 0);
                }
            }
            Reply::Refused(id) => {
                if let Some(stream) = self.find_stream(&id, holder)
                    && matches!(stream.phase, Phase::Open)
                {
                    stream.record_failure();
                }
            }
        }
    }

    /// Adds the requests without data to `messages`, and returns the parts for which the holders have credit.
    pub fn schedule_requests(&mut self, messages: &mut Messages) -> Vec<PendingRead> {
        for (id, owner) in self.unreported_surplus.drain(..) {
            messages.push_reply(owner, Reply::Surplus(id));
        }
        self.release_surplus(messages);
        let mut queue = Vec::new();
        for (id, OwnedChain { runs, streams }) in &mut self.chains {
            for (&holder, stream) in streams {
                let (runs, sent_count) = stream.compare_runs(runs);
                match stream.phase {
                    Phase::Closed if !runs.is_empty() => {
                        stream.phase = Phase::Opening;
                        messages.push_request(holder, Request::Open(id.clone()));
                    }
                    Phase::Open if sent_count < runs.len() => {
                        stream.sent.truncate(sent_count);
                        queue.push((id, holder, stream, &runs[sent_count..]));
                    }
                    _ => {}
                }
            }
        }
        // The shortest lag goes first, so that current copies stay current while an empty one is filled.
        queue.sort_by_cached_key(|(_, _, stream, runs)| {
            (
                stream.role,
                runs.iter().map(|run| run.byte_count).sum::<u64>(),
            )
        });
        let mut reads = Vec::new();
        for (id, holder, stream, mut runs) in queue {
            let bytes_in_transit = self.bytes_in_transit.entry(holder).or_default();
            while let Some(&run) = runs.first().filter(|_| *bytes_in_transit < WINDOW_BYTES) {
                let partial_run = stream.partial_run.take().filter(|it| it.0 == run.checksum);
                let offset = partial_run.map_or(0, |(_, offset)| offset);
                let length = PART_BYTES.min(run.byte_count - offset);
                *bytes_in_transit += length;
                if offset + length < run.byte_count {
                    stream.partial_run = Some((run.checksum, offset + length));
                } else {
                    stream.sent.push(run.checksum);
                    runs = &runs[1..];
                }
                let part = RunPart {
                    id: id.clone(),
                    run,
                    offset,
                    is_spare: stream.role == HolderRole::Levels,
                    length,
                    bytes: Default::default(),
                };
                reads.push(PendingRead(holder, part));
            }
        }
        reads
    }

    /// Lets the members that are no holders of a chain delete it, once the holders have it.
    fn release_surplus(&mut self, messages: &mut Messages) {
        self.surplus_holders.retain(|id, members| {
            let Some(OwnedChain { runs, streams }) = self.chains.get(id) else {
                return true;
            };
            let is_needed = |it: &Stream| it.role != HolderRole::Levels || !it.has_failed();
            let mut needed = streams.values().filter(|it| is_needed(it));
            let is_copied = !runs.is_empty() && needed.all(|it| it.is_current(runs));
            for &member in (members.iter()).filter(|it| is_copied && !streams.contains_key(it)) {
                messages.push_request(member, Request::Release(id.clone()));
            }
            !is_copied
        });
    }
}
