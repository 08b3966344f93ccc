//! One member's part of a round, and the threads that do it. Everything here is generic over the
//! state space.

mod audit;
mod level;
mod liveness;
pub mod member;
mod owned_shards;
mod pacer;
mod persistence;
mod round;
mod router;
mod sampler;
pub mod stealing;
mod threads;
mod transfer;
mod wire;
