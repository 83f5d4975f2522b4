//! Injects random faults, and ends them all for the heal.

mod destructive;
mod kinds;
mod last_copy;
mod old_disks;

use std::time::Duration;

use recallstore_replica::{Directory, Replica, Worker};

use crate::disk::{DiskFaults, Image};
use crate::random::Draw;
use crate::{Crash, MemberRequest, Simulation, checkers};

pub use destructive::{Corruption, list_recoverable_frames};
pub use kinds::Fault;
pub use last_copy::LastCopyFault;

impl Simulation {
    pub fn set_disk_faults(&mut self, node: usize, faults: DiskFaults) {
        self.nodes[node].has_had_bit_flip |= faults.fails_reads;
        self.nodes[node].disk.lock().faults = faults;
    }

    /// Leaves `free_bytes` of space on the disk.
    pub fn fill_disk(&mut self, node: usize, free_bytes: usize) {
        let disk = &mut *self.nodes[node].disk.lock();
        disk.faults.capacity_bytes = Some(disk.count_used_bytes() + free_bytes);
    }

    /// Restarts `node` on an empty disk, even if that loses an acknowledged write.
    pub fn replace_disk(&mut self, node: usize) {
        self.crash_process(node, Crash::Kill);
        let frames = list_recoverable_frames(self, node);
        self.nodes[node].destroyed_frames.extend(frames);
        self.nodes[node].disk.lock().image.replace_directories(&Image::default(), &Directory::ALL);
        self.start_process(node);
    }

    pub fn set_clock_offset(&mut self, node: usize, nanoseconds: i64) {
        self.nodes[node].clock_offset_nanoseconds = nanoseconds;
        let max_offset = &mut self.nodes[node].max_clock_offset_nanoseconds;
        *max_offset = nanoseconds.max(*max_offset);
        self.nodes[node].has_had_wrong_clock |= nanoseconds != 0;
        self.min_clock_offset_nanoseconds = self.min_clock_offset_nanoseconds.min(nanoseconds);
        self.max_clock_offset_nanoseconds = self.max_clock_offset_nanoseconds.max(nanoseconds);
        if self.nodes[node].process.is_some() {
            checkers::check_clock(self, node);
        }
    }

    /// Cuts off the region of `node` for `duration`, and restarts it with all clocks off by
    /// `offset_nanoseconds`. No peer can then correct them.
    pub fn restart_region_with_clocks(
        &mut self,
        node: usize,
        offset_nanoseconds: i64,
        duration: Duration,
    ) {
        let region = self.list_region(node);
        self.partition_nodes(&region, duration);
        region.iter().for_each(|node| self.crash_process(*node, Crash::Kill));
        for node in region {
            self.set_clock_offset(node, offset_nanoseconds);
            self.start_process(node);
        }
    }

    /// Ends all faults. Clocks stay wrong, since progress must not depend on them.
    pub fn heal_faults(&mut self) {
        tracing::trace!("healing all faults");
        self.is_fault_phase = false;
        self.heal_network();
        // Replicas measure their free space periodically, so the cluster is not idle yet.
        self.network.last_activity_at = self.now;
        for node in self.list_nodes() {
            self.set_disk_faults(node, DiskFaults::default());
            self.start_process(node);
            self.nodes[node].disk.lock().image.sync_all();
            for worker in Worker::ALL {
                self.starve_worker(node, worker, Duration::ZERO);
            }
        }
    }

    pub(crate) fn schedule_next_fault(&mut self) {
        let delay = self.rng.draw_millis(10, self.parameters.max_fault_gap_millis);
        let Some(&fault) = self.rng.choice(&self.parameters.faults) else { return };
        self.schedule_fault_step(delay, move |this| {
            let node = this.draw_node();
            this.inject_fault(fault, node);
            this.schedule_next_fault();
        });
    }

    /// Schedules an event that is dropped if the fault phase ends first.
    pub(crate) fn schedule_fault_step(
        &mut self,
        delay: Duration,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        self.schedule_event(delay, |this| {
            if this.is_fault_phase {
                event(this);
            }
        });
    }

    pub(crate) fn inject_fault(&mut self, fault: Fault, node: usize) {
        let duration = self.rng.draw_millis(300, 6000);
        tracing::debug!(node, ?duration, "fault: {fault:?}");
        let disk = self.nodes[node].disk.clone();
        match fault {
            Fault::Partition => {
                let side = self.draw_side(node);
                self.partition_nodes(&side, duration);
            }
            Fault::RegionPartition => self.partition_nodes(&self.list_region(node), duration),
            Fault::OneWayPartition => {
                let is_outbound = self.rng.bool();
                for other in self.list_nodes() {
                    let (sender, receiver) =
                        if is_outbound { (node, other) } else { (other, node) };
                    self.block_traffic(sender, receiver, duration);
                }
            }
            Fault::PartialPartition => {
                for other in self.draw_side((node + 1) % self.nodes.len()) {
                    self.block_traffic(node, other, duration);
                    self.block_traffic(other, node, duration);
                }
            }
            Fault::FlappingPartition => {
                let side = self.draw_side(node);
                for index in 0..6 {
                    let side = side.clone();
                    self.schedule_fault_step(duration * index / 2, move |this| {
                        this.partition_nodes(&side, duration * 2 / 5);
                    });
                }
            }
            Fault::ChannelStall => self.stall_random_channel(2 * duration),
            Fault::LinkReset => {
                self.schedule_on_process(node, Duration::ZERO, move |this| {
                    this.reset_random_link(node)
                });
            }
            Fault::SlowLink => {
                let bytes_per_second = self.rng.draw_item(&[300, 2000, 20_000]);
                self.limit_bandwidth(bytes_per_second, 2 * duration);
            }
            Fault::Crash => self.crash_and_restart(node),
            Fault::CrashAtDiskStep => {
                disk.lock().faults.steps_until_crash = Some(self.rng.u32(..40))
            }
            Fault::CrashDuringRecovery => {
                self.crash_and_restart(node);
                disk.lock().faults.steps_until_crash = Some(self.rng.u32(..8));
            }
            Fault::RegionPowerLoss => self.cut_power(self.list_region(node)),
            Fault::ClusterPowerLoss => self.cut_power(self.list_nodes()),
            Fault::Pause => self.pause_process(node, duration),
            Fault::WorkerStarvation => {
                let worker = self.rng.draw_item(&Worker::ALL);
                for node in self.draw_side(node) {
                    self.starve_worker(node, worker, duration);
                }
            }
            Fault::ClockJump => {
                let offset = self.rng.draw_millis(50, 1_200_000).as_nanos() as i64;
                let sign = self.rng.i64(-1..=1);
                self.set_clock_offset(node, sign * offset);
            }
            Fault::RegionRestartWithWrongClocks => {
                let max_millis = self.rng.draw_item(&[5000, 200_000_000]);
                let offset = self.rng.draw_millis(600, max_millis).as_nanos() as i64;
                let sign = self.rng.draw_item(&[-1, 1, 1]);
                self.restart_region_with_clocks(node, sign * offset, duration);
                if self.rng.bool() {
                    self.schedule_fault_step(duration, move |this| {
                        for node in this.list_region(node) {
                            this.set_clock_offset(node, 0);
                        }
                    });
                }
            }
            Fault::SlowSync => disk.lock().faults.next_sync_delay = duration,
            Fault::FailedSync => disk.lock().faults.syncs_until_failure = Some(self.rng.u32(..10)),
            Fault::FullDisk => {
                let free_bytes = self.rng.draw_item(&[0, 500, 6000]);
                self.fill_disk(node, free_bytes);
                self.schedule_event(duration, move |_| disk.lock().faults.capacity_bytes = None);
            }
            Fault::LastingFullDisk => {
                let free_bytes = self.rng.draw_item(&[0, 1500, 3500]);
                let nodes = if self.rng.bool() { vec![node] } else { self.draw_side(node) };
                nodes.into_iter().for_each(|node| self.fill_disk(node, free_bytes));
            }
            Fault::LogBitFlip => {
                self.corrupt_random_file(node, Directory::Log, Corruption::BitFlip)
            }
            Fault::RowBitFlip => {
                self.corrupt_random_file(node, Directory::Rows, Corruption::BitFlip)
            }
            Fault::IndexBitFlip => {
                self.corrupt_random_file(node, Directory::Index, Corruption::BitFlip)
            }
            Fault::ReadError => {
                let directories =
                    [Directory::Log, Directory::Log, Directory::Rows, Directory::Index];
                let directory = self.rng.draw_item(&directories);
                self.corrupt_random_file(node, directory, Corruption::ReadError);
                if self.rng.bool() {
                    self.crash_and_restart(node);
                }
            }
            Fault::DeletedDirectory => {
                let derived = [Directory::Rows, Directory::Index];
                let directories = self.rng.draw_item(&[&derived[..1], &derived[1..], &derived]);
                self.crash_and_restart(node);
                self.restore_directories(node, &Image::default(), directories);
            }
            Fault::RequestedRebuild => {
                self.schedule_on_process(node, Duration::ZERO, move |this| {
                    this.call_replica(node, Replica::start_rebuild);
                })
            }
            Fault::OldDisk => {
                let (mut backup, held) =
                    (self.copy_disk(node), self.nodes[node].held_since_wipe.clone());
                self.schedule_fault_step(duration, move |this| {
                    // Two snapshots from before a split can acknowledge writes that no other member
                    // gets, so all but the first are copies of the files, which a start recognizes.
                    // So is the first if a new member can copy it, and be its second copy.
                    if this.observations.splits.has_record_after(&held)
                        && (std::mem::replace(&mut this.operator.has_restored_early_snapshot, true)
                            || this
                                .parameters
                                .faults
                                .iter()
                                .any(|each| matches!(each, Fault::AddedMember)))
                    {
                        backup.mark_log_copied();
                    }
                    // A restore of one directory leaves runs that belong to another log.
                    let single = [this.rng.draw_item(&Directory::ALL)];
                    let directories = this.rng.draw_item(&[&single[..], &Directory::ALL]);
                    this.crash_and_restart(node);
                    this.restore_directories(node, &backup, directories);
                    // The replica can then be ready before it learns what it has lost.
                    if this.rng.bool() {
                        this.partition_nodes(&this.list_region(node), Duration::from_secs(4));
                    }
                });
            }
            Fault::ArchivedDisk => self.restore_archived_disk(node, &Directory::ALL),
            Fault::ArchivedDirectory => {
                let directory = self.rng.draw_item(&Directory::ALL);
                self.restore_archived_disk(node, &[directory]);
            }
            Fault::RollbackDuringResync => self.roll_back_during_resync(node, duration),
            Fault::AddedMember => self.start_addition(node),
            Fault::DrainedMember => self.start_removal(node, MemberRequest::Drain),
            Fault::DeadMember => self.start_removal(node, MemberRequest::RemoveUnreachable),
            Fault::EmptyDisk => {
                self.crash_and_restart(node);
                self.wipe_disk(node);
            }
        }
    }

    fn draw_side(&mut self, member: usize) -> Vec<usize> {
        self.list_nodes().filter(|node| *node == member || self.rng.draw_percent(30)).collect()
    }

    fn cut_power(&mut self, nodes: impl IntoIterator<Item = usize>) {
        for node in nodes {
            self.crash_process(node, Crash::PowerLoss);
            self.schedule_restart(node);
        }
    }
}
