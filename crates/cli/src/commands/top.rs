//! `top`: the busiest assistants and the slowest requests of all replicas.

use anyhow::Result;
use recallstore_client::api::{AssistantActivity, SlowRequest};

use crate::connection::ClientArguments;
use crate::output::{join_values, print_diagnostic, print_json, print_line, print_table};

#[derive(clap::Args)]
pub struct TopArguments {
    /// Number of rows in each table
    #[arg(long, default_value_t = 20)]
    limit: usize,
    #[command(flatten)]
    client: ClientArguments,
}

pub async fn run_top(TopArguments { limit, client }: TopArguments) -> Result<()> {
    let activity = client.create_client()?.get_cluster_activity().await?;
    if client.json {
        return print_json(&activity);
    }
    if !activity.unreached_replicas.is_empty() {
        let names = join_values(&activity.unreached_replicas);
        print_diagnostic(&format!("warning: this omits {names}, which did not answer"));
    }
    let assistants = activity.assistants.into_iter().take(limit).map(format_assistant);
    print_table(["CPU SECONDS", "REQUESTS", "ASSISTANT"], assistants)?;
    if activity.slow_requests.is_empty() {
        return Ok(());
    }
    print_line("")?;
    let header =
        ["MS", "OPERATION", "OUTCOME", "REPLICA", "REQUEST ID", "PHASES (MS)", "ASSISTANT"];
    print_table(header, activity.slow_requests.into_iter().take(limit).map(format_request))
}

fn format_assistant(activity: AssistantActivity) -> [String; 3] {
    [format!("{:.3}", activity.cpu_seconds), activity.request_count.to_string(), activity.assistant]
}

fn format_request(request: SlowRequest) -> [String; 7] {
    let mut phases = Vec::from_iter(request.phases.into_iter().filter(|(_, time)| *time >= 1e-3));
    phases.sort_by(|(_, a), (_, b)| b.total_cmp(a));
    let phases = phases.iter().map(|(name, seconds)| format!("{name} {:.0}", 1e3 * seconds));
    [
        format!("{:.0}", 1e3 * request.duration_seconds),
        request.operation,
        request.outcome,
        request.replica.to_string(),
        request.request_id,
        join_values(&Vec::from_iter(phases)),
        request.assistant,
    ]
}
