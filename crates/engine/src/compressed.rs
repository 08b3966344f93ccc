//! Lists that are kept compressed, in memory and in messages.

use std::marker::PhantomData;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize, Serializer};

/// Bounds the serialized values of one list.
const MAX_UNCOMPRESSED_BYTES: usize = 1 << 20;

/// Values in postcard, compressed with LZ4. Deserialization validates them.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "Box<[u8]>", bound(deserialize = "T: DeserializeOwned"))]
pub struct Compressed<T>(Box<[u8]>, PhantomData<T>);

impl<T> Serialize for Compressed<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.0.serialize(serializer)
    }
}

fn decode_values<T: DeserializeOwned>(bytes: &[u8]) -> Option<Vec<T>> {
    let (size, block) = lz4_flex::block::uncompressed_size(bytes).ok()?;
    let bytes = lz4_flex::decompress(block, size.min(MAX_UNCOMPRESSED_BYTES)).ok()?;
    postcard::from_bytes(&bytes).ok()
}

impl<T: Serialize + DeserializeOwned> Compressed<T> {
    pub fn new(values: &[T]) -> Self {
        let bytes = postcard::to_stdvec(values).expect("the values are serializable");
        // A copy, because the compressor allocates for the worst case.
        Self(
            lz4_flex::compress_prepend_size(&bytes)[..].into(),
            PhantomData,
        )
    }

    pub fn decompress_values(&self) -> Vec<T> {
        decode_values(&self.0).expect("every constructor validates the bytes")
    }
}

impl<T: DeserializeOwned> TryFrom<Box<[u8]>> for Compressed<T> {
    type Error = &'static str;

    fn try_from(bytes: Box<[u8]>) -> Result<Self, Self::Error> {
        decode_values::<T>(&bytes).ok_or("malformed compressed list")?;
        Ok(Self(bytes, PhantomData))
    }
}
