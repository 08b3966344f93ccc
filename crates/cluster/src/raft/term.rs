//! Raft's term, made unique, and the ids that contain it.

use std::fmt;

use openraft::impls::leader_id_adv::LeaderId;
use openraft::vote::RaftTerm;
use serde::{Deserialize, Serialize};

use crate::NodeId;

pub type LogId = openraft::LogId<LeaderId<Term, NodeId>>;
pub type Vote = openraft::Vote<LeaderId<Term, NodeId>>;

/// A member with an old disk repeats counters that it has used before. With the nonce, equal log ids still
/// imply equal entries, as Raft's log matching requires.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Term {
    counter: u32,
    /// Random, or 0 in a term of log format 1 or 2.
    nonce: u32,
}

impl Term {
    pub fn create_unique(counter: u32) -> Self {
        Self {
            counter,
            nonce: rand::random_range(1..=u32::MAX),
        }
    }

    pub fn is_unique(self) -> bool {
        self.nonce != 0
    }

    /// Returns the number that users see as the term.
    pub fn get_counter(self) -> u64 {
        self.counter.into()
    }
}

impl From<u64> for Term {
    fn from(bits: u64) -> Self {
        Self {
            counter: bits as u32,
            nonce: (bits >> 32) as u32,
        }
    }
}

impl From<Term> for u64 {
    fn from(term: Term) -> Self {
        (Self::from(term.nonce) << 32) | term.get_counter()
    }
}

impl fmt::Display for Term {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{:x}", self.counter, self.nonce)
    }
}

impl RaftTerm for Term {
    fn next(&self) -> Self {
        Self::create_unique(self.counter.checked_add(1).expect("the term fits 32 bits"))
    }

    fn as_u64(&self) -> Option<u64> {
        Some(self.get_counter())
    }
}
