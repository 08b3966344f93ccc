//! Which members send the agreed parts of the wire format to which.

use fleetcheck_flat::AgreedParts;
use serde::{Deserialize, Serialize};

pub fn compute_parts_digest(parts: &AgreedParts) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&postcard::to_stdvec(parts).expect("parts are serializable"))
}

/// Sends the agreed parts to the members that lack them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PartsDelivery {
    pub digest: u64,
    /// Each receiver with its sender.
    pub routes: Vec<(u32, u32)>,
}

impl PartsDelivery {
    /// `digests` are those of the parts of each member. Returns `None` if no member lacks the parts with `digest`.
    pub fn new(digest: u64, digests: impl Iterator<Item = u64>) -> Option<Self> {
        let (senders, receivers): (Vec<_>, Vec<_>) =
            (0..).zip(digests).partition(|it| it.1 == digest);
        let pairs = receivers.iter().zip(senders.iter().cycle());
        let routes = Vec::from_iter(pairs.map(|(receiver, sender)| (receiver.0, sender.0)));
        (!routes.is_empty() && digest != compute_parts_digest(&AgreedParts::default()))
            .then_some(Self { digest, routes })
    }
}
