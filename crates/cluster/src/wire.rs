//! The encodings and the frame limit that the scheduler and the workers share.

use std::sync::Arc;

use fleetcheck_job::{JobError, RunSpec, check_format_version};
use fleetcheck_protocol::message::{self, decode_message, encode_message};

/// The limit on a frame of the data plane. Results with long schedules are the largest.
pub const MAX_FRAME_BYTES: usize = 256 << 20;

/// The leader sends the specification to every worker, so it is compressed.
pub fn encode_spec(spec: &RunSpec) -> Arc<[u8]> {
    lz4_flex::compress_prepend_size(&encode_message(spec)).into()
}

pub fn decode_spec(bytes: &[u8]) -> Result<RunSpec, message::Outcome> {
    let spec: RunSpec = lz4_flex::decompress_size_prepended(bytes)
        .ok()
        .and_then(|bytes| decode_message(&bytes).ok())
        .ok_or_else(|| {
            message::Outcome::Internal("a worker cannot decode the run's specification".into())
        })?;
    check_format_version("run specification", spec.format_version).map_err(convert_job_error)?;
    Ok(spec)
}

pub fn convert_job_error(error: JobError) -> message::Outcome {
    match error {
        JobError::Invalid(message) => message::Outcome::InvalidModel(message),
        JobError::Internal(message) => message::Outcome::Internal(message),
        JobError::Stopped => message::Outcome::Incomplete(error.to_string()),
    }
}
