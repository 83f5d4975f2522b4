//! The results, as text or JSON.

use std::fmt::{self, Display, Formatter};
use std::io::{self, Write};

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::open_loop::SIZE_CLASS_LIMITS;
use crate::statistics::Summary;
use crate::verifier::Verification;

/// The main job at one rate. CPU figures are `None` if they cannot be measured.
#[derive(Serialize)]
pub struct RateReport {
    pub seed: u64,
    pub offered_per_second: f64,
    pub correct_per_second: f64,
    pub correct_per_core_second: Option<f64>,
    pub server_cores: Option<f64>,
    pub generator_cores: Option<f64>,
    pub elapsed_seconds: f64,
    /// From the last answer until all replicas held all writes.
    pub convergence_seconds: f64,
    pub searches: Summary,
    pub searches_by_size: [Summary; SIZE_CLASS_LIMITS.len() + 1],
    pub writes: Summary,
    pub start_delay: Summary,
    pub verification: Verification,
}

#[derive(Serialize)]
pub struct SearchCostReport {
    pub seed: u64,
    pub memory_count: u32,
    pub is_filtered: bool,
    /// Of all replicas, the idle ones included.
    pub server_cpu_us: Option<f64>,
    pub latency: Summary,
    pub verification: Verification,
}

/// Prints `report`, and then fails if it has a wrong answer.
pub fn publish_report(
    report: &(impl Display + Serialize),
    verification: &Verification,
    as_json: bool,
) -> Result<()> {
    let text = if as_json { serde_json::to_string(report)? } else { report.to_string() };
    writeln!(io::stdout(), "{text}")?;
    let Verification { wrong_count, wrong_examples, .. } = verification;
    ensure!(*wrong_count == 0, "{wrong_count} wrong answers, such as:\n{}", wrong_examples.join("\n"));
    Ok(())
}

fn format_optional(value: Option<f64>, precision: usize) -> String {
    value.map_or("n/a".to_owned(), |value| format!("{value:.precision$}"))
}

fn write_row(formatter: &mut Formatter<'_>, name: &str, summary: &Summary) -> fmt::Result {
    let Summary { success_count, refused_count, unknown_count, .. } = summary;
    write!(formatter, "{name:<22}{success_count:>10}{refused_count:>9}{unknown_count:>9}")?;
    for latency in [summary.p50_ms, summary.p99_ms, summary.p999_ms, summary.max_ms] {
        write!(formatter, "{latency:>10.2}")?;
    }
    writeln!(formatter, "{:>18.2}", summary.worst_second_p99_ms)
}

impl Display for RateReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "\n{:.0} operations/s offered, {:.0} correct, for {:.1} s; converged {:.1} s later",
            self.offered_per_second,
            self.correct_per_second,
            self.elapsed_seconds,
            self.convergence_seconds
        )?;
        writeln!(
            formatter,
            "latency in ms          succeeded  refused  unknown       \
             p50       p99     p99.9       max  worst second p99"
        )?;
        write_row(formatter, "searches", &self.searches)?;
        for (class, summary) in self.searches_by_size.iter().enumerate() {
            let name = match SIZE_CLASS_LIMITS.get(class) {
                Some(limit) => format!("  size up to {limit}"),
                None => "  larger".to_owned(),
            };
            if summary.success_count + summary.refused_count > 0 {
                write_row(formatter, &name, summary)?;
            }
        }
        write_row(formatter, "writes", &self.writes)?;
        for (name, summary) in [("searches", &self.searches), ("writes", &self.writes)] {
            if summary.refused_count > 0 {
                writeln!(formatter, "refused {name}: {:?}", summary.refusals_by_cause)?;
            }
        }
        writeln!(
            formatter,
            "generator: {} cores; start delay p50 {:.3} ms, p99 {:.3} ms",
            format_optional(self.generator_cores, 2),
            self.start_delay.p50_ms,
            self.start_delay.p99_ms
        )?;
        write!(
            formatter,
            "{} (warm-up included)\nreplicas: {} cores; {} correct operations/s per core",
            self.verification,
            format_optional(self.server_cores, 2),
            format_optional(self.correct_per_core_second, 0)
        )
    }
}

impl Display for SearchCostReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:>7} memories, {}: {:>7} µs of server CPU; p50 {:.3} ms, p99 {:.3} ms; {}",
            self.memory_count,
            if self.is_filtered { "10% filter" } else { "unfiltered" },
            format_optional(self.server_cpu_us, 1),
            self.latency.p50_ms,
            self.latency.p99_ms,
            self.verification
        )
    }
}

impl Display for Verification {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} answers verified, {} wrong", self.verified_count, self.wrong_count)?;
        let accuracy = self.accuracy;
        if accuracy.expected_count > 0 {
            let recall = 1.0 - accuracy.missed_count as f64 / accuracy.expected_count as f64;
            write!(formatter, ", {} stale, recall {recall:.4}", accuracy.stale_count)?;
        }
        Ok(())
    }
}
