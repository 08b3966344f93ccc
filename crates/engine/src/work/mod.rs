//! One member's part of a round, and the threads that do it. Everything here is generic over the
//! state space.

mod audit;
mod audited_parts;
mod batch_sizer;
mod chunk_stream;
mod dictionary_bound;
pub mod executor;
mod frontier;
mod level;
mod level_numbers;
mod level_sample;
mod liveness;
pub mod member;
mod origin_order;
mod owned_shards;
mod ranking;
mod round;
mod router;
mod sampler;
mod start_states;
pub mod stealing;
mod steps;
mod threads;
mod transfer;
mod wire;
