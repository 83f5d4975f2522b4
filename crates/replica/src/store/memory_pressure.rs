//! The levels at which a shortage of memory restricts writes.

/// How far the stored ids, which stay resident, have filled the RAM.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryPressure {
    Normal,
    /// The replica refuses its clients' writes of ids that it has never held.
    Full,
    /// It commits only revocations and member changes, of its clients and of its peers. As the
    /// only second copy, it also commits the writes that were in flight.
    Exhausted,
}
