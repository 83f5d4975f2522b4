//! Runs a command through a TCP relay that can interrupt responses.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use recallstore_testkit::Cluster;

use crate::support::*;

/// Relays the command's requests to `r1-1`. Before each piece of a response, `should_forward` gets
/// all that the command has sent on that connection and the number of bytes that it has received.
/// If it returns false, the connection is closed.
pub fn run_through_relay(
    cluster: &Cluster,
    arguments: &[&str],
    should_forward: impl Fn(&str, usize) -> bool + Sync,
) -> CommandOutput {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, has_exited) = (listener.local_addr().unwrap(), AtomicBool::new(false));
    let relay_connection = |client: TcpStream| {
        // Declining the framed protocol and HTTP/2 makes the command send its headers as text.
        let mut method = [0; 3];
        if client.peek(&mut method).is_ok() && [b"\xffre", b"PRI"].contains(&&method) {
            return;
        }
        let server = TcpStream::connect(cluster["r1-1"].address).unwrap();
        let requests = Mutex::new(String::new());
        std::thread::scope(|scope| {
            scope.spawn(|| {
                copy_stream(&client, &server, |bytes, _| {
                    requests.lock().unwrap().push_str(&String::from_utf8_lossy(bytes));
                    true
                });
            });
            copy_stream(&server, &client, |_, offset| {
                should_forward(&requests.lock().unwrap(), offset)
            });
        });
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for client in listener.incoming().take_while(|_| !has_exited.load(Ordering::SeqCst)) {
                scope.spawn(|| relay_connection(client.unwrap()));
            }
        });
        let mut command = build_command(BINARY, cluster.directory(), arguments);
        command.env("RECALLSTORE_URL", format!("http://{address}"));
        let output =
            CommandOutput::capture(command.env("RECALLSTORE_API_KEY", cluster.admin_key()));
        has_exited.store(true, Ordering::SeqCst);
        // This wakes the listener.
        TcpStream::connect(address).unwrap();
        output
    })
}

fn copy_stream(
    mut source: &TcpStream,
    mut target: &TcpStream,
    should_forward: impl Fn(&[u8], usize) -> bool,
) {
    let (mut buffer, mut offset) = (vec![0; 64 << 10], 0);
    while let Ok(byte_count @ 1..) = source.read(&mut buffer)
        && should_forward(&buffer[..byte_count], offset)
        && target.write_all(&buffer[..byte_count]).is_ok()
    {
        offset += byte_count;
    }
    let _ = target.shutdown(Shutdown::Both);
}
