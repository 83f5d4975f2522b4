//! The names of the files in a data directory.

/// Follows `START-WRITER`, or `START-END-REWRITE_COUNT-FRAME_BYTES` for a compacted segment.
pub(crate) const SEGMENT_SUFFIX: &str = ".log";
/// Follows `SEGMENT`, or `SEGMENT.BYTES` if a torn write may start after that many bytes of content.
pub(crate) const SALVAGE_SUFFIX: &str = ".salvage";

/// Whether `name` is that of a segment or a salvage file.
pub(crate) fn is_entry_file(name: &str) -> bool {
    name.ends_with(SEGMENT_SUFFIX) || name.ends_with(SALVAGE_SUFFIX)
}

/// Parses `N` hexadecimal numbers, joined by hyphens and followed by `suffix`.
pub(crate) fn parse_file_name<const N: usize>(name: &str, suffix: &str) -> Option<[u64; N]> {
    let numbers =
        name.strip_suffix(suffix)?.split('-').map(|part| u64::from_str_radix(part, 16).ok());
    numbers.collect::<Option<Vec<_>>>()?.try_into().ok()
}
