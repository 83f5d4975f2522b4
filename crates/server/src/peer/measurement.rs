//! Measures one TLS connection's throughput. journal/http-and-transport.md has the results.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::io::BufReader;
use tokio::net::{TcpListener, TcpStream};

use super::framing::{MessageWriter, read_message};
use crate::tls::{TlsEndpoints, watch_certificates};
use crate::{ClusterOptions, Placement, ServerConfig, init_cluster};

const MESSAGE_BYTES: usize = 1 << 20;
const MESSAGE_COUNT: usize = 1000;

#[tokio::test(flavor = "multi_thread", worker_threads = 1)]
#[ignore = "prints timings and asserts nothing"]
async fn measure_throughput() -> Result<()> {
    let directory = tempfile::tempdir()?;
    init_cluster(&ClusterOptions {
        directory: directory.path().to_owned(),
        shards: vec![Default::default()],
        replicas_per_region: 2,
        base_port: 7400,
        dimension: 384,
        placement: Placement::Even { region_count: 1, hosts: Vec::new() },
        has_same_ports: false,
    })?;
    let config = ServerConfig::load(directory.path().join("r1-1/replica.toml"))?;
    let tls = watch_certificates(&config)?.borrow().clone();
    for (read_kib, write_kib) in [(0, 64), (128, 64), (128, 256)].repeat(5) {
        print!("read buffer {read_kib} KiB, write buffer {write_kib} KiB: ");
        transfer_messages(&tls, read_kib << 10, write_kib << 10).await?;
    }
    Ok(())
}

/// The sender and the receiver have one thread each.
async fn transfer_messages(
    tls: &TlsEndpoints,
    read_bytes: usize,
    write_bytes: usize,
) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let dialed = TcpStream::connect(listener.local_addr()?).await?;
    dialed.set_nodelay(true)?;
    let accepted = BufReader::with_capacity(read_bytes.max(1), listener.accept().await?.0);
    let (mut sender, mut receiver) = tokio::try_join!(
        tls.peer_connector.connect("r1-1".try_into()?, dialed),
        tls.peer_acceptor.accept(accepted),
    )?;
    sender.get_mut().1.set_buffer_limit(Some(write_bytes));
    let (start, cpu_start) = (Instant::now(), read_thread_cpu_seconds());
    let sending = tokio::spawn(async move {
        let cpu_start = read_thread_cpu_seconds();
        let (mut writer, payload) = (MessageWriter::new(sender), vec![1; MESSAGE_BYTES]);
        for _ in 0..MESSAGE_COUNT {
            writer.append_message(&[], &payload).await?;
        }
        // Returned, because closing the socket now could reset it before the receiver is done.
        writer.flush().await.map(|()| (writer, read_thread_cpu_seconds() - cpu_start))
    });
    for _ in 0..MESSAGE_COUNT {
        read_message(&mut receiver, MESSAGE_BYTES, Duration::MAX, || {}).await?;
    }
    let receiver_seconds = read_thread_cpu_seconds() - cpu_start;
    let [wall, sender, receiver] =
        [start.elapsed().as_secs_f64(), sending.await??.1, receiver_seconds]
            .map(|seconds| (MESSAGE_BYTES * MESSAGE_COUNT) as f64 / seconds / 1e9);
    println!("{wall:.2} GB/s; GB per CPU-second: sender {sender:.2}, receiver {receiver:.2}");
    Ok(())
}

fn read_thread_cpu_seconds() -> f64 {
    let statistics = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap();
    statistics.split(' ').next().unwrap().parse::<f64>().unwrap() / 1e9
}
