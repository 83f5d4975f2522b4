//! The file `replica.toml`.

use std::collections::BTreeSet;
use std::fs;
use std::num::{NonZeroU16, NonZeroU32, NonZeroU64};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use http::Uri;
use http::uri::Authority;
use recallstore_model::limits::{MAX_DIMENSION, check_range};
use recallstore_model::{ClusterId, ReplicaName, TokenKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServerConfig {
    pub name: ReplicaName,
    /// Hexadecimal, because TOML integers are signed.
    pub(crate) cluster_id: String,
    pub dimension: usize,
    /// BLAKE3 of the admin key, in hexadecimal.
    pub(crate) admin_key_hash: String,
    pub data_directory: PathBuf,
    pub ca_certificate_file: PathBuf,
    pub certificate_file: PathBuf,
    pub private_key_file: PathBuf,
    /// What clients are shown instead of `certificate_file`, such as a public CA's certificate.
    pub https_certificate_file: Option<PathBuf>,
    pub https_private_key_file: Option<PathBuf>,
    pub token_key_file: PathBuf,
    /// Where to listen for clients, instead of the address in this replica's `url`.
    pub listen_address: Option<String>,
    /// Where to listen for peers, instead of this replica's `peer_address`.
    pub peer_listen_address: Option<String>,
    /// Not written, so that an operator can append the table to a generated file.
    #[serde(default, skip_serializing)]
    pub tuning: Tuning,
    /// Every replica of the cluster, this one included.
    pub members: Vec<MemberConfig>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct MemberConfig {
    pub name: ReplicaName,
    pub region: String,
    pub url: String,
    pub peer_address: String,
}

/// Overrides of values that are otherwise derived from the machine. See docs/configuration.md.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tuning {
    pub memory_budget_mb: Option<NonZeroU32>,
    pub worker_threads: Option<NonZeroU16>,
    pub segment_bytes: Option<NonZeroU64>,
    pub tail_bytes: Option<NonZeroU64>,
    pub reserved_disk_bytes: Option<u64>,
    pub scrub_bytes_per_second: Option<u64>,
    pub history_retention_seconds: Option<u32>,
    pub erasure_deadline_seconds: Option<NonZeroU32>,
    pub connection_timeout_seconds: Option<NonZeroU32>,
    /// Unlimited by default, because a limit below the write rate ends in `index_backlog`. Set it
    /// to leave bandwidth to other users of a shared disk (journal/http-and-transport.md).
    pub compaction_bytes_per_second: Option<NonZeroU64>,
}

/// The parts of a member's `url`.
pub(crate) struct Endpoint {
    pub uses_tls: bool,
    pub host: String,
    pub port: u16,
}

impl MemberConfig {
    pub(crate) fn parse_url(&self) -> Result<Endpoint> {
        let uri = self.url.parse::<Uri>().unwrap_or_default();
        let (Some(scheme @ ("http" | "https")), Some(host)) = (uri.scheme_str(), uri.host()) else {
            bail!("url {:?} of member {} is not http(s)://HOST:PORT", self.url, self.name);
        };
        let uses_tls = scheme == "https";
        let port = uri.port_u16().unwrap_or(if uses_tls { 443 } else { 80 });
        Ok(Endpoint { uses_tls, host: host.to_owned(), port })
    }
}

impl ServerConfig {
    /// Reads and validates the file at `path`. Relative paths in it start at its directory.
    pub fn load(path: impl AsRef<Path>) -> Result<Self> {
        let path = path.as_ref();
        let describe_failure = || format!("{} is invalid", path.display());
        let mut config: Self = toml::from_str(&read_file(path)?).with_context(describe_failure)?;
        config.validate_fields().with_context(describe_failure)?;
        let directory = path.parent().unwrap_or(Path::new(""));
        let optional_files = [&mut config.https_certificate_file, &mut config.https_private_key_file];
        for file in optional_files.into_iter().flatten().chain([
            &mut config.data_directory,
            &mut config.ca_certificate_file,
            &mut config.certificate_file,
            &mut config.private_key_file,
            &mut config.token_key_file,
        ]) {
            *file = directory.join(&file);
        }
        Ok(config)
    }

    pub(crate) fn validate_fields(&self) -> Result<()> {
        check_range("dimension", self.dimension, 1, MAX_DIMENSION)?;
        check_member_count(self.members.len())?;
        // Offsets in a compacted segment have 32 bits, and a commit can overshoot the size.
        let segment_bytes = self.tuning.segment_bytes.map_or(1, NonZeroU64::get);
        check_range("tuning.segment_bytes", segment_bytes as usize, 1, 1 << 30)?;
        ensure!(
            self.https_certificate_file.is_some() == self.https_private_key_file.is_some(),
            "https_certificate_file and https_private_key_file must be set together"
        );
        let mut names = BTreeSet::new();
        for member @ MemberConfig { name, peer_address, .. } in &self.members {
            ensure!(names.insert(name), "member {name} is listed twice");
            member.parse_url()?;
            ensure!(
                peer_address.parse::<Authority>().is_ok_and(|address| address.port().is_some()),
                "peer_address {peer_address:?} of member {name} is not HOST:PORT"
            );
        }
        self.get_own_member().map(drop)
    }

    pub fn get_own_member(&self) -> Result<&MemberConfig> {
        let member = self.members.iter().find(|member| member.name == self.name);
        member.with_context(|| format!("name \"{}\" has no [[members]] table", self.name))
    }

    pub(crate) fn parse_cluster_id(&self) -> Result<ClusterId> {
        let id = u64::from_str_radix(&self.cluster_id, 16).map(ClusterId);
        id.with_context(|| format!("cluster_id {:?} is not 16 hexadecimal digits", self.cluster_id))
    }

    pub(crate) fn parse_admin_key_hash(&self) -> Result<blake3::Hash> {
        // The value is left out of the message, in case it is the key itself.
        self.admin_key_hash.parse().ok().context("admin_key_hash is not 64 hexadecimal digits")
    }

    pub(crate) fn read_token_key(&self) -> Result<TokenKey> {
        let (secret, path) = (read_file(&self.token_key_file)?, self.token_key_file.display());
        ensure!(secret.trim().len() >= 32, "token_key_file {path} has fewer than 32 characters");
        Ok(TokenKey(blake3::derive_key("recallstore session token", secret.trim().as_bytes())))
    }
}

/// Every pair of replicas has a link, so the cost grows with the square of this.
const MAX_MEMBERS: usize = 64;

pub(crate) fn check_member_count(member_count: usize) -> Result<()> {
    ensure!(
        member_count >= 2,
        "the number of replicas is {member_count}, but must be at least 2, \
         because a write is acknowledged only when two replicas hold it"
    );
    Ok(check_range("the number of replicas", member_count, 2, MAX_MEMBERS)?)
}

fn read_file(path: &Path) -> Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
