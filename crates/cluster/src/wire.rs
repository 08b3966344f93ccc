//! The encodings and the frame limit that the scheduler and the workers share.

use std::io::{self, Write};
use std::sync::Arc;

use base64::prelude::{BASE64_STANDARD, Engine};
use fleetcheck_job::{JobError, RunResult, RunSpec, check_format_version};
use fleetcheck_protocol::message::{self, decode_message, encode_message};
use lz4_flex::frame::{FrameDecoder, FrameEncoder};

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

/// Moves the schedule of `result` into [`RunResult::compressed_schedule`], as an LZ4 frame in Base64.
pub fn compress_schedule(result: &mut RunResult) -> io::Result<()> {
    if let Some(schedule) = (result.violation.as_mut()).and_then(|it| it.schedule.take()) {
        let mut encoder = FrameEncoder::new(Vec::new());
        encoder.write_all(schedule.as_bytes())?;
        result.compressed_schedule = Some(BASE64_STANDARD.encode(encoder.finish()?));
    }
    Ok(())
}

/// Undoes [`compress_schedule`].
pub fn decompress_schedule(result: &mut RunResult) -> io::Result<()> {
    if let Some((text, violation)) =
        (result.compressed_schedule.take()).zip(result.violation.as_mut())
    {
        let frame = BASE64_STANDARD.decode(text).map_err(io::Error::other)?;
        violation.schedule = Some(io::read_to_string(FrameDecoder::new(&frame[..]))?);
    }
    Ok(())
}

pub fn convert_job_error(error: JobError) -> message::Outcome {
    match error {
        JobError::Invalid(message) => message::Outcome::InvalidModel(message),
        JobError::Internal(message) => message::Outcome::Internal(message),
        JobError::Stopped => message::Outcome::Incomplete(error.to_string()),
    }
}
