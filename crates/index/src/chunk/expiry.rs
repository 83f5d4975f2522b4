//! Finds the slots of a chunk whose memories have expired.

use recallstore_model::DateTime;
use recallstore_model::filter::Bitmap;

use super::Chunk;

/// Returns the earliest of a chunk's `expiry_dates`, or `DateTime::MAX` if it has none.
pub(super) fn find_first_expiry(expiry_dates: &[DateTime]) -> DateTime {
    expiry_dates.iter().copied().min().unwrap_or(DateTime::MAX)
}

impl Chunk {
    /// Returns the earliest expiry date of any slot, whether or not it is live in some view.
    #[inline]
    pub fn get_first_expiry(&self) -> DateTime {
        self.first_expiry
    }

    /// Returns the subset of `slots` that has not expired at `date`.
    #[inline]
    pub fn select_unexpired_slots(&self, slots: Bitmap, date: DateTime) -> Bitmap {
        if date < self.first_expiry { slots } else { slots - self.find_expired_slots(date) }
    }

    fn find_expired_slots(&self, date: DateTime) -> Bitmap {
        let mut slots = Bitmap::default();
        for (group_index, group) in self.data().expiry_dates.chunks(u32::BITS as usize).enumerate()
        {
            let bits = group.iter().enumerate().map(|(bit, each)| u32::from(*each <= date) << bit);
            slots.insert_mask(group_index, bits.fold(0, |mask, bit| mask | bit));
        }
        slots
    }
}
