//! Faults that destroy synced data.
//!
//! A fault is undone if it destroys the last intact copy of a frame that two disks have synced,
//! since that frame is acknowledged or can still be. Every other loss is allowed.

use std::collections::BTreeSet;

use recallstore_replica::Directory;

use crate::Simulation;
use crate::disk::{Image, scan_entries};
use crate::model::{EntryId, get_entry_id};

impl Simulation {
    /// Takes a snapshot of the device, as a backup does.
    pub fn copy_disk(&mut self, node: usize) -> Image {
        let mut copy = Image::default();
        copy.replace_directories(&self.nodes[node].disk.lock().image, &Directory::ALL);
        copy.lose_power(&mut self.rng);
        copy
    }

    pub fn wipe_disk(&mut self, node: usize) {
        self.restore_directories(node, &Image::default(), &Directory::ALL);
    }

    /// The process must not be running.
    pub fn restore_directories(&mut self, node: usize, backup: &Image, directories: &[Directory]) {
        if self.damage_disk(node, |image| image.replace_directories(backup, directories)) {
            let verb = if backup.iter_files().next().is_some() { "restored" } else { "emptied" };
            tracing::debug!(node, "disk: {verb} {directories:?}");
        }
    }

    /// Flips a bit on the device. `file_index` counts the directory's files in name order, and a
    /// negative `offset` counts from the end of the file.
    pub fn flip_bit(
        &mut self,
        node: usize,
        directory: Directory,
        file_index: usize,
        offset: isize,
    ) {
        let (bit, is_cached) = (self.rng.u8(..8), !self.is_fault_phase || self.rng.bool());
        let is_applied = self.damage_disk(node, |image| {
            let file = image.get_names(directory).iter().nth(file_index);
            let (name, &inode) = file.expect("file_index is in range");
            tracing::trace!(name, offset, is_cached, "flipping a bit");
            let inode = &mut image.inodes[inode];
            let offset = offset.rem_euclid(inode.get_durable_bytes().len() as isize) as usize;
            inode.flip_bit(offset, bit);
            if !is_cached {
                inode.evict_range(offset..offset + 1);
            }
        });
        if is_applied {
            tracing::debug!(node, "disk: flipped a bit in {directory:?}");
            self.nodes[node].has_had_bit_flip = true;
        }
    }

    pub(super) fn flip_random_bit(&mut self, node: usize, directory: Directory) {
        let disk = self.nodes[node].disk.lock();
        let inodes = disk.image.get_names(directory).values();
        let lengths = inodes.map(|inode| disk.image.inodes[*inode].get_durable_bytes().len());
        let file = self.rng.choice(lengths.enumerate());
        drop(disk);
        if let Some((file_index, length @ 1..)) = file {
            let offset = self.rng.isize(0..length as isize);
            self.flip_bit(node, directory, file_index, offset);
        }
    }

    /// Returns whether `damage` is within the fault model and was applied.
    fn damage_disk(&mut self, node: usize, damage: impl FnOnce(&mut Image)) -> bool {
        let copies_before = list_frame_copies(self, node);
        let original = self.nodes[node].disk.lock().image.clone();
        damage(&mut self.nodes[node].disk.lock().image);
        let copies_after = list_frame_copies(self, node);
        let destroyed: BTreeSet<_> =
            copies_before.difference(&copies_after).map(|copy| copy.last_entry).collect();
        let others = self.list_nodes().filter(|other| *other != node);
        let mut lost = destroyed.clone();
        for other in others.clone() {
            if !lost.is_empty() {
                lost = &lost - &list_recoverable_frames(self, other);
            }
        }
        if others.into_iter().any(|other| !self.nodes[other].destroyed_frames.is_disjoint(&lost)) {
            tracing::debug!("disk: kept the last copy of a replicated write");
            self.nodes[node].disk.lock().image = original;
            return false;
        }
        if !lost.is_empty() {
            tracing::debug!(?lost, "disk: destroyed the only copy of an unacknowledged write");
        }
        self.nodes[node].destroyed_frames.extend(destroyed);
        true
    }
}

/// A frame that is whole and intact in synced bytes.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct FrameCopy {
    last_entry: EntryId,
    is_salvage: bool,
}

/// Lists frames by last entry. A replica discards the salvage copy of a frame that it has logged
/// again, so that copy does not count.
pub fn list_recoverable_frames(simulation: &Simulation, node: usize) -> BTreeSet<EntryId> {
    let machine = &simulation.nodes[node];
    let logged =
        machine.process.as_ref().map_or(&machine.logged_at_exit, |process| &process.logged);
    let mut copies = list_frame_copies(simulation, node);
    copies
        .retain(|copy| !(copy.is_salvage && logged.contains(copy.last_entry.0, copy.last_entry.1)));
    copies.iter().map(|copy| copy.last_entry).collect()
}

fn list_frame_copies(simulation: &Simulation, node: usize) -> BTreeSet<FrameCopy> {
    let mut copies = Vec::new();
    for (name, bytes) in simulation.nodes[node].disk.lock().image.iter_durable_logs() {
        for last in scan_entries(bytes).filter(|entry| entry.ends_frame()) {
            let end = last.as_bytes().as_ptr_range().end.addr() - bytes.as_ptr().addr();
            let last_entry = get_entry_id(last);
            if bytes[..end].ends_with(simulation.model.get_frame(last_entry).as_bytes()) {
                copies.push(FrameCopy { last_entry, is_salvage: !name.ends_with(".log") });
            }
        }
    }
    BTreeSet::from_iter(copies)
}
