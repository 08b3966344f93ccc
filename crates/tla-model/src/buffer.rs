//! Scratch buffers that are reused across batches.

/// Returns the first `length` elements of `buffer`, which never shrinks.
#[inline(always)]
pub fn reserve_buffer<T: Copy + Default>(buffer: &mut Vec<T>, length: usize) -> &mut [T] {
    if buffer.len() < length {
        buffer.resize(length, T::default());
    }
    &mut buffer[..length]
}
