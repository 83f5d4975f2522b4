//! The options of all client commands: which replicas to contact, and with which key.

use std::convert::identity;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use recallstore_client::{Client, ClientOptions, Session, SessionToken};

use crate::cluster::{DEFAULT_DIRECTORY, DIRECTORY_VARIABLE, LocalCluster, read_file};

/// Not an option, because other users of the machine can read a command line.
const API_KEY_VARIABLE: &str = "RECALLSTORE_API_KEY";
const BALANCER_PROBE_COUNT: usize = 8;

#[derive(clap::Args)]
#[command(next_help_heading = "Common options")]
pub struct ClientArguments {
    /// Directory of the local cluster, which supplies the URLs and the admin key
    #[arg(long = "dir", env = DIRECTORY_VARIABLE, default_value = DEFAULT_DIRECTORY)]
    directory: PathBuf,
    /// Replica URLs in failover order. Outside the local cluster they need RECALLSTORE_API_KEY
    #[arg(long = "url", env = "RECALLSTORE_URL", value_name = "URL,...", value_delimiter = ',')]
    urls: Vec<String>,
    /// A load balancer that also passes /replicas/HOST:PORT/ to each member. The command connects
    /// to nothing else
    #[arg(long = "balancer", env = "RECALLSTORE_BALANCER", value_name = "URL")]
    #[arg(conflicts_with = "replica")]
    balancer_url: Option<String>,
    /// Contact only this replica of the local cluster, such as r2-1
    #[arg(long, value_name = "NAME", conflicts_with = "urls")]
    replica: Option<String>,
    /// CA certificate (PEM) for https URLs outside the local cluster
    #[arg(long = "ca-cert", env = "RECALLSTORE_CA_CERT", value_name = "FILE")]
    ca_certificate_file: Option<PathBuf>,
    /// The token of an earlier write, so that this command sees or supersedes it
    #[arg(long, env = "RECALLSTORE_TOKEN", allow_hyphen_values = true)]
    token: Option<String>,
    /// Time limit for a request, retries included
    #[arg(long = "timeout", value_name = "SECONDS", default_value_t = 10)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    timeout_seconds: u64,
    /// Print the response as JSON
    #[arg(long)]
    pub json: bool,
}

impl ClientArguments {
    pub fn create_session(&self) -> Result<Session> {
        self.create_session_with(identity)
    }

    pub fn create_session_with(
        &self,
        adjust_options: impl FnOnce(ClientOptions) -> ClientOptions,
    ) -> Result<Session> {
        let token = SessionToken::import(self.token.as_deref().unwrap_or_default())?;
        Ok(self.build_client(self.urls.clone(), adjust_options)?.resume_session(token))
    }

    /// Whether an option replaces the members of the local cluster.
    pub fn selects_replicas(&self) -> bool {
        self.replica.is_some() || self.has_urls() || self.get_balancer_url().is_some()
    }

    fn has_urls(&self) -> bool {
        self.urls.iter().any(|url| !url.is_empty())
    }

    pub fn get_balancer_url(&self) -> Option<&String> {
        self.balancer_url.as_ref().filter(|url| !url.is_empty())
    }

    /// Whether a selected URL is that of a load balancer. A command that addresses particular
    /// replicas must then take their URLs from the shard map.
    pub async fn selects_balancer(&self) -> Result<bool> {
        if !self.has_urls() {
            return Ok(self.get_balancer_url().is_some());
        }
        let [replica] = &self.create_client()?.list_replicas()[..] else { return Ok(false) };
        // A tunnel also has a URL that no member has, but it always leads to the same replica.
        let mut first_name = None;
        for _ in 0..BALANCER_PROBE_COUNT {
            let Ok(status) = replica.get_status().await else { break };
            if *first_name.get_or_insert(status.name) != status.name {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub fn ca_certificate_file(&self) -> Option<&Path> {
        self.ca_certificate_file.as_deref()
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.timeout_seconds)
    }

    pub fn create_client(&self) -> Result<Client> {
        self.create_client_for(self.urls.clone())
    }

    /// Uses `urls` instead of `--url`.
    pub fn create_client_for(&self, urls: Vec<String>) -> Result<Client> {
        self.build_client(urls, identity)
    }

    fn build_client(
        &self,
        mut urls: Vec<String>,
        adjust_options: impl FnOnce(ClientOptions) -> ClientOptions,
    ) -> Result<Client> {
        let api_key = std::env::var(API_KEY_VARIABLE).ok().filter(|key| !key.is_empty());
        urls.retain(|url| !url.is_empty());
        let balancer_url = self.get_balancer_url();
        if urls.is_empty() {
            urls.extend(balancer_url.cloned());
        }
        let cluster = match LocalCluster::load(&self.directory) {
            Err(_) if api_key.is_some() && !urls.is_empty() => None,
            result => result?,
        };
        if urls.is_empty() {
            let cluster = cluster.as_ref().with_context(|| {
                format!(
                    "there is no cluster in {}; run `recallstore cluster up`, or pass --dir or --url",
                    self.directory.display()
                )
            })?;
            urls = cluster.select_urls(self.replica.as_deref())?;
        }

        // The admin key must never reach a URL that is not a member of its cluster.
        let is_member = |url: &str| cluster.as_ref().is_some_and(|local| local.has_url(url));
        let foreign_url = balancer_url.into_iter().chain(&urls).find(|url| !is_member(url));
        let cluster = cluster.as_ref().filter(|_| foreign_url.is_none());
        let api_key = match (api_key, cluster) {
            (Some(api_key), _) => api_key,
            (None, Some(cluster)) => cluster.read_admin_key()?,
            (None, None) => bail!(
                "set {API_KEY_VARIABLE}, because URL {:?} is not a member of a cluster in {}",
                foreign_url.unwrap_or(&urls[0]),
                self.directory.display()
            ),
        };
        let ca_certificate_file =
            self.ca_certificate_file.as_deref().or(cluster.map(LocalCluster::ca_certificate_file));
        let tls_url = balancer_url.into_iter().chain(&urls).find(|url| url.starts_with("https:"));
        if let (Some(url), None) = (tls_url, ca_certificate_file) {
            bail!(
                "URL {url:?} needs a CA certificate; set --ca-cert or RECALLSTORE_CA_CERT to the \
                 cluster's ca.crt, or for a public CA to the system's bundle"
            );
        }
        let options = ClientOptions {
            ca_certificates_pem: ca_certificate_file.map(read_file).transpose()?.map(Vec::from),
            ca_certificate_file: ca_certificate_file.map(Path::to_owned),
            timeout: self.timeout(),
            balancer_url: balancer_url.cloned(),
            // A stopped cluster is reported within a second.
            max_round_count: 6,
            // A new process knows no replica's latency, and a person does not notice this delay.
            hedge_delay: Duration::from_millis(250),
            ..ClientOptions::default()
        };
        Ok(Client::new(&urls, api_key.trim(), adjust_options(options))?)
    }
}
