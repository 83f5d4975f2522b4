//! The limits of the cache.

#[derive(Clone, Copy, Debug)]
pub struct CacheSettings {
    /// Index data that a request may load before the cache has made room for it. An assistant that
    /// is larger and does not fit in the cache is read in parts of about this size.
    pub view_part_bytes: usize,
}

impl Default for CacheSettings {
    fn default() -> Self {
        Self { view_part_bytes: 2 << 20 }
    }
}
