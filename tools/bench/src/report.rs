//! The results, as text or JSON.

use std::fmt::{self, Display, Formatter};
use std::io::{self, Write};

use anyhow::{Result, ensure};
use serde::Serialize;

use crate::figures::Figures;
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
    /// Virtual CPUs that were waiting for their host, on average.
    pub steal_cores: Option<f64>,
    pub disk_written_mb_per_second: Option<f64>,
    pub elapsed_seconds: f64,
    /// From the last answer until all replicas held all writes.
    pub convergence_seconds: f64,
    /// Of the replica that used most, page cache included, since its start.
    pub peak_memory_mb: Option<f64>,
    /// All reads of the device, those of writes and of maintenance included.
    pub disk_reads_per_search: Option<f64>,
    pub disk_read_kb_per_search: Option<f64>,
    pub searches: Summary,
    pub searches_by_size: [Summary; SIZE_CLASS_LIMITS.len() + 1],
    pub writes: Summary,
    pub start_delay: Summary,
    pub verification: Verification,
}

impl RateReport {
    /// Returns the main figures, for output in one line.
    pub fn to_figures(&self, label: &str) -> Figures {
        let Self { searches, writes, verification, .. } = self;
        let slow_count = searches.over_one_second_count + writes.over_one_second_count;
        let figures = Figures::new(label)
            .with("operations", self.start_delay.success_count as f64)
            .with("failed_or_over_1s", slow_count as f64)
            .with("refused", (searches.refused_count + writes.refused_count) as f64)
            .with("search_p99_ms", searches.p99_ms)
            .with("search_worst_second_ms", searches.worst_second_p99_ms)
            .with("write_p99_ms", writes.p99_ms)
            .with("write_worst_second_ms", writes.worst_second_p99_ms)
            .with("per_core_second", self.correct_per_core_second)
            .with("verified", verification.verified_count as f64)
            .with("wrong", verification.wrong_count as f64);
        self.add_machine_figures(figures)
    }

    fn add_machine_figures(&self, figures: Figures) -> Figures {
        let figures = figures
            .with("steal_cores", self.steal_cores)
            .with("disk_written_mb_per_second", self.disk_written_mb_per_second);
        let Some(peak_memory_mb) = self.peak_memory_mb else { return figures };
        figures
            .with("peak_memory_mb", peak_memory_mb)
            .with("disk_reads_per_search", self.disk_reads_per_search)
            .with("disk_read_kb_per_search", self.disk_read_kb_per_search)
    }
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

pub fn print_report(report: &(impl Display + Serialize), as_json: bool) -> Result<()> {
    let text = if as_json { serde_json::to_string(report)? } else { report.to_string() };
    Ok(writeln!(io::stdout(), "{text}")?)
}

/// Prints `report`, and then fails if it has a wrong answer.
pub fn publish_report(
    report: &(impl Display + Serialize),
    verification: &Verification,
    as_json: bool,
) -> Result<()> {
    print_report(report, as_json)?;
    let Verification { wrong_count, wrong_examples, .. } = verification;
    ensure!(
        *wrong_count == 0,
        "{wrong_count} wrong answers, such as:\n{}",
        wrong_examples.join("\n")
    );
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
        writeln!(formatter, "{}", self.add_machine_figures(Figures::new("machine")))?;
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
