//! Port ranges that concurrent tests, also in other processes, do not share.

use std::net::{Ipv4Addr, TcpListener};

use anyhow::{Context, Result, ensure};

const BLOCK_SIZE: u16 = 64;
/// Below the ephemeral range, so that no outgoing connection takes a stopped replica's port.
/// The Python harness has other locks, and takes the ports from 11,264 on.
const BLOCKS: std::ops::Range<u16> = 7_680 / BLOCK_SIZE..11_264 / BLOCK_SIZE;

/// A block of ports. A listener on its first port is the lock, which ends with the process.
pub(crate) struct PortBlock {
    pub base_port: u16,
    _lock: TcpListener,
}

impl PortBlock {
    pub fn reserve(port_count: usize) -> Result<Self> {
        ensure!(port_count < BLOCK_SIZE.into(), "port_count {port_count} exceeds one block");
        let bind_port = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
        let reserve_block = |block: u16| {
            let lock = bind_port(block * BLOCK_SIZE)?;
            let base_port = block * BLOCK_SIZE + 1;
            let is_free = (base_port..).take(port_count).all(|port| bind_port(port).is_some());
            is_free.then_some(Self { base_port, _lock: lock })
        };
        let mut blocks: Vec<u16> = BLOCKS.collect();
        fastrand::shuffle(&mut blocks);
        blocks.into_iter().find_map(reserve_block).context("no block of ports is free")
    }
}
