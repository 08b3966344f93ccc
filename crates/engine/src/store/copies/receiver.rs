//! The holder's side of the copy stream.

use std::collections::BTreeMap;
use std::io;

use super::message::{Messages, Reply, Request, RunPart};
use crate::store::Storage;
use crate::store::chain::ChainId;
use crate::store::copied_run::CopiedRun;

struct Stream {
    owner: u32,
    partial_run: Option<CopiedRun>,
}

pub struct Receiver {
    storage: Storage,
    /// The epoch of `streams`.
    generation: u64,
    streams: BTreeMap<ChainId, Stream>,
}

impl Receiver {
    pub fn new(storage: &Storage) -> Self {
        Self {
            storage: storage.clone(),
            generation: 0,
            streams: BTreeMap::new(),
        }
    }

    pub fn handle_requests(
        &mut self,
        generation: u64,
        owner: u32,
        requests: Vec<Request>,
        messages: &mut Messages,
    ) {
        if std::mem::replace(&mut self.generation, generation) != generation {
            self.streams.clear();
        }
        let mut credit = 0_u64;
        for request in requests {
            let reply = match request {
                Request::Open(id) => {
                    let (runs, partial_run) = (self.storage.chains.list_runs(&id), None);
                    self.streams
                        .insert(id.clone(), Stream { owner, partial_run });
                    Some(Reply::Runs(
                        id,
                        runs.iter().map(|run| run.checksum).collect(),
                    ))
                }
                Request::Data(part) => {
                    credit = credit.saturating_add(part.length);
                    self.receive_part(owner, part)
                }
                Request::Release(id) => {
                    self.streams.remove(&id);
                    self.storage.chains.remove_chain(&id);
                    None
                }
            };
            reply
                .into_iter()
                .for_each(|reply| messages.push_reply(owner, reply));
        }
        if credit > 0 {
            messages.push_reply(owner, Reply::Credit(credit));
        }
    }

    fn receive_part(&mut self, owner: u32, part: RunPart) -> Option<Reply> {
        let stream = self
            .streams
            .get_mut(&part.id)
            .filter(|it| it.owner == owner);
        let result = match stream {
            Some(stream) => store_part(&mut stream.partial_run, &part, &self.storage),
            None => return Some(Reply::Refused(part.id)),
        };
        match result {
            Ok(is_complete) => is_complete.then_some(Reply::Stored(part.id, part.run.checksum)),
            Err(error) => {
                tracing::debug!(owner, "refused a copy: {error}");
                self.streams.remove(&part.id);
                Some(Reply::Refused(part.id))
            }
        }
    }
}

/// Returns whether `part` has completed its run.
fn store_part(
    partial_run: &mut Option<CopiedRun>,
    part: &RunPart,
    storage: &Storage,
) -> io::Result<bool> {
    if part.bytes.is_empty() {
        return Err(io::Error::other("the owner cannot read the run"));
    }
    if part.offset == 0 {
        let directory = storage.directory.as_ref();
        if part.is_spare && !directory.is_some_and(|it| it.has_room_for_spare_copies()) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        *partial_run = Some(storage.chains.begin_copied_run(&part.id, &part.run)?);
    }
    let mut run = partial_run.take().ok_or(io::ErrorKind::InvalidInput)?;
    run.append(&part.bytes)?;
    if part.offset.saturating_add(part.length) < part.run.byte_count {
        *partial_run = Some(run);
        return Ok(false);
    }
    run.finish().map(|()| true)
}
