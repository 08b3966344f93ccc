//! The encoding of a row: compressed JSON and a checksum.
//!
//! JSON is self-describing, so a field with a default can be added without a migration. redb
//! verifies its own checksums only when it opens the file.

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub fn encode_row(value: &impl Serialize) -> Result<Vec<u8>> {
    let json = serde_json::to_vec(value)?;
    Ok(append_checksum(lz4_flex::compress_prepend_size(&json)))
}

pub fn decode_row<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    let json = lz4_flex::decompress_size_prepended(strip_checksum(row)?)?;
    Ok(fleetcheck_job::decode_json(&json)?)
}

/// Returns the length of the JSON in `row`.
pub fn get_decoded_length(row: &[u8]) -> Result<usize> {
    Ok(lz4_flex::block::uncompressed_size(row)?.0)
}

pub(super) fn get_checksum(row: &[u8]) -> u32 {
    row.last_chunk()
        .map_or(0, |bytes| u32::from_le_bytes(*bytes))
}

/// The encoding of every row of version 1, and of the version and the owner in every version.
pub(super) fn encode_postcard_row(value: &impl Serialize) -> Result<Vec<u8>> {
    Ok(append_checksum(postcard::to_stdvec(value)?))
}

pub(super) fn decode_postcard_row<T: DeserializeOwned>(row: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(strip_checksum(row)?)?)
}

fn append_checksum(mut row: Vec<u8>) -> Vec<u8> {
    row.extend(crc32fast::hash(&row).to_le_bytes());
    row
}

fn strip_checksum(row: &[u8]) -> Result<&[u8]> {
    let (bytes, _) = (row.split_last_chunk())
        .filter(|(bytes, checksum)| crc32fast::hash(bytes).to_le_bytes() == **checksum)
        .context("a record fails its checksum")?;
    Ok(bytes)
}
