//! Seeded fuzzing of the wire decoder, and of the state machines with whatever it accepts.

use std::fmt::Debug;
use std::time::Duration;

use fleetcheck_protocol::message::{decode_message, encode_message};
use fleetcheck_testkit::mutation::mutate_bytes;
use fleetcheck_testkit::seeds::check_seeds;
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::network::Frame;
use crate::random_tests::generate_synthetic_scenario;
use crate::world::{Scenario, World};

impl Frame {
    /// Returns the frame that a mutated encoding decodes to. A decoding error closes the connection.
    pub fn mutate_encoding(self, random: &mut ChaCha8Rng) -> Self {
        let mutated = match self {
            Self::Peer(envelope) => mutate_message(&envelope, random).map(Self::Peer),
            Self::FromWorker(message) => mutate_message(&message, random).map(Self::FromWorker),
            Self::FromLeader(message) => mutate_message(&message, random).map(Self::FromLeader),
            Self::Closed => None,
        };
        mutated.unwrap_or(Self::Closed)
    }
}

fn mutate_message<T: Serialize + DeserializeOwned + PartialEq + Debug>(
    message: &T,
    random: &mut ChaCha8Rng,
) -> Option<T> {
    let bytes = encode_message(message);
    assert_eq!(decode_message::<T>(&bytes).as_ref(), Ok(message));
    decode_message(&mutate_bytes(&bytes, random.random())).ok()
}

/// TLS keeps real frames intact, so any outcome is acceptable here, but no node may panic.
#[test]
fn mutated_frames_never_crash_a_node() {
    let statistics = check_seeds(500, |seed, statistics| {
        let (scenario, _) = generate_synthetic_scenario(seed);
        let deadline = Duration::from_secs(60);
        let mutation_period = Some(4 << (seed % 6));
        let world = World::run_scenario(Scenario {
            mutation_period,
            deadline,
            faults: Vec::new(),
            ..scenario
        });
        statistics.count_case(if world.count_epochs() > 1 {
            "new epoch"
        } else {
            "one epoch"
        });
    });
    statistics.assert_cases_occur(&["new epoch"]);
}
