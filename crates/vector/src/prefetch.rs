//! Asks the CPU to load memory early, so that cache misses overlap.

/// Starts loading every cache line of `values`. It does nothing except on x86-64.
#[inline]
pub fn prefetch_bytes<T>(values: &[T]) {
    #[cfg(target_arch = "x86_64")]
    {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};

        let (start, byte_count) = (values.as_ptr().cast::<i8>(), size_of_val(values));
        for offset in (0..byte_count).step_by(64).chain(byte_count.checked_sub(1)) {
            // SAFETY: every x86-64 CPU has SSE, and a prefetch accesses nothing.
            unsafe { _mm_prefetch::<_MM_HINT_T0>(start.wrapping_add(offset)) };
        }
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = values;
}
