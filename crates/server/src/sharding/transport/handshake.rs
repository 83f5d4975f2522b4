//! Authenticates both ends of a connection before it carries requests.
//!
//! The certificate authority may also sign for another cluster with the same replica names. So each
//! side first sends one `Introduction`, and no API key reaches a replica of another cluster.

use anyhow::{Context, Result, ensure};
use recallstore_model::{ReplicaName, TokenKey, WIRE_FORMAT_VERSION, hash_parts};
use recallstore_replica::ReplicaConfig;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::runtime::event_loops::MovableStream;
use crate::tls::CurrentTls;

/// By itself, rustls reads as little as 4 KiB in each system call.
const READ_BUFFER_BYTES: usize = 32 << 10;

/// Returns the name by which the peer port tells these connections from those of replication.
pub(crate) fn build_alpn_protocol() -> Vec<u8> {
    format!("recallstore-requests/{WIRE_FORMAT_VERSION}").into_bytes()
}

/// The other end of a connection. It has the certificate of `name`, and this cluster's id and
/// `restored_at`. It may be no member.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ShardPeer {
    pub name: ReplicaName,
    pub has_proven_token_key: bool,
}

/// On the wire, one byte with its length precedes it.
#[derive(Clone, Serialize, Deserialize)]
struct Introduction {
    name: ReplicaName,
    /// A hash of the name, the cluster id, which is secret, and `restored_at`.
    cluster_proof: [u8; 16],
    /// A hash of the name, keyed by the token key.
    key_proof: [u8; 32],
}

pub(crate) struct ShardHandshaker {
    own_name: ReplicaName,
    cluster_identity: Vec<u8>,
    proof_key: [u8; 32],
    tls: CurrentTls,
}

impl ShardHandshaker {
    pub fn new(config: &ReplicaConfig, tls: &CurrentTls, token_key: &TokenKey) -> Self {
        let identity = (config.cluster_id.0, config.restored_at.map(|time| time.0));
        Self {
            own_name: config.origin.replica,
            cluster_identity: postcard::to_stdvec(&identity).expect("integers always serialize"),
            proof_key: blake3::derive_key("recallstore shard peer proof", &token_key.0),
            tls: tls.clone(),
        }
    }

    pub(super) async fn dial_member(
        &self,
        socket: TcpStream,
        name: ReplicaName,
    ) -> Result<TlsStream<BufReader<MovableStream>>> {
        socket.set_nodelay(true)?;
        // Otherwise the kernel would deliver the writes of a dropped connection after a partition.
        socket.set_zero_linger()?;
        crate::runtime::listener::limit_unsent_bytes(&socket);
        let socket = BufReader::with_capacity(READ_BUFFER_BYTES, MovableStream::new(socket));
        let connector = self.tls.borrow().peer_connector.clone();
        let connector = connector.with_alpn(vec![build_alpn_protocol()]);
        let describe_mismatch = || format!("it lacks wire version {WIRE_FORMAT_VERSION}");
        let mut stream: TlsStream<_> =
            connector.connect(to_server_name(name)?, socket).await?.into();
        stream.get_ref().1.alpn_protocol().with_context(describe_mismatch)?;
        self.exchange_introductions(&mut stream).await?;
        Ok(stream)
    }

    pub async fn exchange_introductions(
        &self,
        stream: &mut TlsStream<impl AsyncRead + AsyncWrite + Unpin>,
    ) -> Result<ShardPeer> {
        let own = postcard::to_stdvec(&self.build_introduction(self.own_name))?;
        stream.write_all(&[&[u8::try_from(own.len())?], &own[..]].concat()).await?;
        stream.flush().await?;
        let mut bytes = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut bytes).await?;
        let Introduction { name, cluster_proof, key_proof } = postcard::from_bytes(&bytes)?;

        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let certificate = certificate.context("the peer sent no certificate")?.try_into()?;
        rustls::client::verify_server_name(&certificate, &to_server_name(name)?)
            .with_context(|| format!("the peer has name {name}, but another's certificate"))?;
        let expected = self.build_introduction(name);
        ensure!(
            cluster_proof == expected.cluster_proof,
            "peer {name} has another cluster_id or restored_at"
        );
        // `blake3::Hash` compares in constant time.
        let has_proven_token_key = blake3::Hash::from(key_proof) == expected.key_proof;
        Ok(ShardPeer { name, has_proven_token_key })
    }

    fn build_introduction(&self, name: ReplicaName) -> Introduction {
        let name_bytes = name.as_str().as_bytes();
        Introduction {
            name,
            cluster_proof: hash_parts(&[name_bytes, &self.cluster_identity]),
            key_proof: blake3::keyed_hash(&self.proof_key, name_bytes).into(),
        }
    }
}

fn to_server_name(name: ReplicaName) -> Result<ServerName<'static>> {
    Ok(name.to_string().try_into()?)
}
