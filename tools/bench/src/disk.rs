//! The traffic of a block device, and the space that files occupy.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use recallstore_testkit::find_block_device;

const SECTOR_BYTES: f64 = 512.0;

#[derive(Clone, Copy)]
pub struct DiskTraffic {
    pub read_count: f64,
    pub read_bytes: f64,
    pub written_bytes: f64,
}

/// Measures the traffic of all processes on one device, from its creation on.
pub struct DiskMeter {
    device: Option<PathBuf>,
    initial: Option<DiskTraffic>,
}

impl DiskMeter {
    /// Measures the device that holds `directory`.
    pub fn new(directory: Option<&Path>) -> Self {
        let device = directory.and_then(|directory| find_block_device(directory).ok());
        Self { initial: device.as_deref().and_then(read_totals), device }
    }

    /// Returns `None` if there is no such device, or the system is not Linux.
    pub fn read_traffic(&self) -> Option<DiskTraffic> {
        let (initial, current) = (self.initial?, read_totals(self.device.as_ref()?)?);
        Some(DiskTraffic {
            read_count: current.read_count - initial.read_count,
            read_bytes: current.read_bytes - initial.read_bytes,
            written_bytes: current.written_bytes - initial.written_bytes,
        })
    }
}

fn read_totals(device: &Path) -> Option<DiskTraffic> {
    let text = fs::read_to_string(device.join("stat")).ok()?;
    let parse_field = |index| text.split_whitespace().nth(index)?.parse::<f64>().ok();
    Some(DiskTraffic {
        read_count: parse_field(0)?,
        read_bytes: parse_field(2)? * SECTOR_BYTES,
        written_bytes: parse_field(6)? * SECTOR_BYTES,
    })
}

/// Sums the allocated bytes under `path`. A file that is removed meanwhile counts as empty.
pub fn sum_allocated_bytes(path: &Path) -> f64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| sum_allocated_bytes(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0.0, |file| file.blocks() as f64 * SECTOR_BYTES),
    }
}
