//! `serve`: one replica in the foreground.

use std::io;
use std::path::PathBuf;

use anyhow::Result;
use recallstore_server::{ServerConfig, run_server};
use tracing_subscriber::filter::LevelFilter;

#[derive(clap::Args)]
pub struct ServeArguments {
    /// The replica's replica.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// off, error, warn, info, debug or trace
    #[arg(long, env = "RECALLSTORE_LOG", value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// Set by `cluster up`, so that its replicas end even if it gets SIGKILL
    #[arg(long, hide = true)]
    exit_on_stdin_close: bool,
}

pub fn run_serve(arguments: &ServeArguments) -> Result<()> {
    // Reporting a failed log write would panic when standard error is a closed pipe.
    let subscriber = tracing_subscriber::fmt().with_writer(io::stderr).log_internal_errors(false);
    subscriber.with_max_level(arguments.log_level).with_target(false).init();
    let config = ServerConfig::load(&arguments.config)?;
    if arguments.exit_on_stdin_close {
        std::thread::spawn(|| {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            std::process::exit(1);
        });
    }
    run_server(config)
}
