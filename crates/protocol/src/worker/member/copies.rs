//! Carries the messages of a member's copy stream, and forwards those of others.

use fleetcheck_engine::{EngineError, Participant};

use super::{Effects, EpochMember, check_destination};
use crate::message::{CopyMessage, Item};

impl EpochMember {
    pub fn send_copies(
        &mut self,
        participant: &dyn Participant,
        effects: &mut Effects,
    ) -> Result<(), EngineError> {
        let messages = participant.get_copy_stream().map(|it| it.take_messages());
        for (destination, data) in messages.into_iter().flatten() {
            let message = CopyMessage {
                source: self.assignment.member,
                destination,
                data: data.into(),
            };
            self.route_copy(message, participant, effects)?;
        }
        Ok(())
    }

    pub(super) fn route_copy(
        &mut self,
        message: CopyMessage,
        participant: &dyn Participant,
        effects: &mut Effects,
    ) -> Result<(), EngineError> {
        for member in [message.source, message.destination] {
            check_destination(member as usize, &self.assignment)?;
        }
        match self.router.find_link(message.destination) {
            Some(link) => self.send_items(link, vec![Item::Copy(message)], effects),
            None => {
                if let Some(stream) = participant.get_copy_stream() {
                    stream.deliver_message(message.source, message.data.into_vec());
                }
            }
        }
        Ok(())
    }
}
