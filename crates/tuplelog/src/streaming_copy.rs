//! The copy during which a checkpoint pauses its program.
//!
//! All workers of a machine copy at once, so the memory bus bounds the pause. Non-temporal stores do not
//! read the destination first, and leave the cache to the program. See journal/recovery-target.md.

/// A shorter copy stays in the cache, where the hash that follows finds it.
#[cfg(target_arch = "x86_64")]
const MIN_STREAMING_BYTES: usize = 1 << 20;

/// Like `copy_from_slice`, but a long copy bypasses the cache.
pub fn copy_streaming(destination: &mut [u8], source: &[u8]) {
    assert_eq!(destination.len(), source.len(), "the lengths of the destination and the source");
    #[cfg(target_arch = "x86_64")]
    if source.len() >= MIN_STREAMING_BYTES {
        use std::arch::x86_64::{__m128i, _mm_loadu_si128, _mm_sfence, _mm_stream_si128};

        // SAFETY: every bit pattern is a valid `__m128i`.
        let (head, vectors, tail) = unsafe { destination.align_to_mut::<__m128i>() };
        head.copy_from_slice(&source[..head.len()]);
        tail.copy_from_slice(&source[source.len() - tail.len()..]);
        let chunks = source[head.len()..].chunks_exact(size_of::<__m128i>());
        // SAFETY: x86-64 has SSE2. Each chunk has the length of a vector, each vector is aligned, and the
        // fence precedes every other access to the destination.
        unsafe {
            for (vector, chunk) in vectors.iter_mut().zip(chunks) {
                _mm_stream_si128(vector, _mm_loadu_si128(chunk.as_ptr().cast()));
            }
            _mm_sfence();
        }
        return;
    }
    destination.copy_from_slice(source);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_is_exact_at_every_alignment() {
        let source: Vec<u8> = (0..(1 << 20) + 40).map(|index| (index % 251 + 1) as u8).collect();
        for offset in 0..17 {
            let (mut destination, source) = (vec![0; source.len() + 1], &source[2 * offset..]);
            let range = offset..offset + source.len();
            copy_streaming(&mut destination[range.clone()], source);
            assert!(destination.drain(range).eq(source.iter().copied()), "offset {offset}");
            assert!(destination.iter().all(|&byte| byte == 0), "offset {offset}");
        }
    }
}
