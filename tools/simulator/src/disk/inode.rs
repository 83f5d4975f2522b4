//! The content of one file, in the page cache and on the device.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use fastrand::Rng;

use crate::random::Draw;

#[derive(Clone, Default)]
pub struct Inode {
    sector_bytes: usize,
    /// What reads return.
    pub cached: Vec<u8>,
    device: Vec<u8>,
    dirty_sectors: BTreeSet<usize>,
    pub reserved_bytes: usize,
    pub failed_sync_count: u64,
    /// The wrong value of each byte in which a bit was flipped.
    flipped_bytes: BTreeMap<usize, u8>,
    /// The flipped bytes that were written again in the cache. The new value can equal the wrong one.
    overwritten_flips: BTreeSet<usize>,
    unreadable_sectors: BTreeSet<usize>,
}

impl Inode {
    pub fn new(sector_bytes: usize) -> Self {
        Self { sector_bytes, ..Self::default() }
    }

    pub fn count_allocated_bytes(&self) -> usize {
        self.cached.len().max(self.reserved_bytes)
    }

    /// The bytes that survive both a kill and a power loss.
    pub fn get_durable_bytes(&self) -> &[u8] {
        &self.device[..self.device.len().min(self.cached.len())]
    }

    pub fn write_bytes(&mut self, bytes: &[u8], offset: usize) {
        let range = offset..offset + bytes.len();
        self.cached.resize(self.cached.len().max(range.end), 0);
        self.cached[range.clone()].copy_from_slice(bytes);
        self.overwritten_flips.extend(self.flipped_bytes.range(range.clone()).map(|flip| *flip.0));
        self.dirty_sectors.extend(self.list_sectors(range));
    }

    pub fn set_length(&mut self, length: usize) {
        self.cached.resize(length, 0);
        self.reserved_bytes = 0;
        self.unreadable_sectors.retain(|sector| sector * self.sector_bytes < length);
    }

    pub fn sync_sectors(&mut self) {
        self.write_back(self.cached.len(), || true);
    }

    /// Some dirty sectors reach the device, and all count as clean, as after a failed `fsync` on
    /// Linux. Reads return the lost data until it is evicted.
    pub fn sync_partially(&mut self, rng: &mut Rng) {
        let (old, new) = (self.device.len(), self.cached.len());
        let partial = rng.usize(old.min(new)..=new);
        let length = rng.draw_item(&[old, partial, new, new]);
        let survival_percent = rng.draw_item(&[0, 50, 90, 100]);
        self.write_back(length, || rng.draw_percent(survival_percent));
    }

    pub fn lose_power(&mut self, rng: &mut Rng) {
        if !self.dirty_sectors.is_empty() || self.device.len() != self.cached.len() {
            let synced = self.device.clone();
            self.sync_partially(rng);
            if self.device == synced {
                tracing::debug!("disk: lost an unsynced write");
            } else if self.device != self.cached {
                tracing::debug!("disk: tore an unsynced write");
            }
        }
        self.cached.clone_from(&self.device);
    }

    pub fn evict_range(&mut self, range: Range<usize>) {
        let length = self.cached.len();
        for sector in self.list_sectors(range.start..range.end.min(length)) {
            if !self.dirty_sectors.contains(&sector) {
                let bytes = self.locate_sector(sector, length);
                let stored = self.locate_sector(sector, length.min(self.device.len()));
                self.cached[bytes].fill(0);
                self.cached[stored.clone()].copy_from_slice(&self.device[stored]);
            }
        }
    }

    /// Damages the device only. Reads see it after the sector is evicted.
    pub fn flip_bit(&mut self, offset: usize, bit: u8) {
        if self.flipped_bytes.get(&offset) != Some(&self.device[offset]) {
            self.device[offset] ^= 1 << bit;
            self.flipped_bytes.insert(offset, self.device[offset]);
        }
    }

    /// Makes every later access to the sector at `offset` fail, unless it waits for a write-back.
    pub fn make_unreadable(&mut self, offset: usize) {
        let sector = offset / self.sector_bytes;
        if !self.dirty_sectors.contains(&sector) {
            // No process can see these bytes. They show the checkers that the content is gone.
            let bytes = self.locate_sector(sector, self.device.len());
            // Each byte must change, since an entry can have a single one in this sector.
            let is_new = !self.unreadable_sectors.contains(&sector);
            for byte in self.device[bytes.clone()].iter_mut().filter(|_| is_new) {
                *byte = if *byte == 0xaa { 0x55 } else { 0xaa };
            }
            self.evict_range(bytes);
            self.unreadable_sectors.insert(sector);
        }
    }

    pub fn is_readable(&self, range: Range<usize>) -> bool {
        range.is_empty() || self.unreadable_sectors.range(self.list_sectors(range)).next().is_none()
    }

    /// Returns the offset of a flipped bit or of an unreadable sector.
    pub fn find_flipped_byte(&self) -> Option<usize> {
        if let Some(sector) = self.unreadable_sectors.first() {
            return Some(sector * self.sector_bytes);
        }
        let mut flipped = self.flipped_bytes.iter();
        let durable = self.get_durable_bytes();
        flipped.find(|(offset, value)| durable.get(**offset) == Some(value)).map(|flip| *flip.0)
    }

    fn write_back(&mut self, length: usize, mut is_written: impl FnMut() -> bool) {
        self.device.resize(length, 0);
        let overwritten_flips = std::mem::take(&mut self.overwritten_flips);
        for sector in std::mem::take(&mut self.dirty_sectors) {
            if is_written() {
                let bytes = self.locate_sector(sector, length.min(self.cached.len()));
                for offset in overwritten_flips.range(bytes.clone()) {
                    self.flipped_bytes.remove(offset);
                }
                self.device[bytes.clone()].copy_from_slice(&self.cached[bytes]);
            }
        }
    }

    fn list_sectors(&self, bytes: Range<usize>) -> Range<usize> {
        bytes.start / self.sector_bytes..bytes.end.div_ceil(self.sector_bytes)
    }

    fn locate_sector(&self, sector: usize, length: usize) -> Range<usize> {
        length.min(sector * self.sector_bytes)..length.min((sector + 1) * self.sector_bytes)
    }
}
