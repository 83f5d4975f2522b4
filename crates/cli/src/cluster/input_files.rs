//! Reads the files of `--sample-names` and `--hosts-file`.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use recallstore_client::api::strip_brackets;
use recallstore_model::compute_sampled_boundaries;
use recallstore_model::limits::check_assistant;
use recallstore_server::RegionHosts;

use super::read_file;

/// Returns the boundaries that divide the names in the file at `path` among `shard_count` shards.
/// Each line that is not empty is a name, with any spaces that it has.
pub(super) fn read_sampled_boundaries(path: &Path, shard_count: usize) -> Result<Vec<String>> {
    let (text, mut names) = (read_text(path)?, Vec::new());
    for (index, name) in text.lines().enumerate().filter(|(_, line)| !line.is_empty()) {
        check_assistant(name)
            .with_context(|| format!("{} is invalid at line {}", path.display(), index + 1))?;
        names.push(name);
    }
    compute_sampled_boundaries(shard_count, names)
        .with_context(|| format!("cannot divide the names in {}", path.display()))
}

/// Returns the regions in the order of their first lines. Blank lines and `#` comments are ignored.
pub(super) fn read_hosts_file(path: &Path) -> Result<Vec<RegionHosts>> {
    let mut regions: Vec<RegionHosts> = Vec::new();
    for (index, line) in read_text(path)?.lines().enumerate() {
        let content = line.split_once('#').map_or(line, |(content, _)| content);
        match content.split_whitespace().collect::<Vec<_>>()[..] {
            [] => {}
            [region, host] => add_host(&mut regions, region, strip_brackets(host)),
            _ => bail!("{} has {line:?} at line {}, not REGION HOST", path.display(), index + 1),
        }
    }
    ensure!(!regions.is_empty(), "{} has no line REGION HOST", path.display());
    Ok(regions)
}

pub(super) fn add_host(regions: &mut Vec<RegionHosts>, region: &str, host: &str) {
    match regions.iter_mut().find(|listed| listed.region == region) {
        Some(listed) => listed.hosts.push(host.to_owned()),
        None => regions.push(RegionHosts { region: region.into(), hosts: vec![host.into()] }),
    }
}

fn read_text(path: &Path) -> Result<String> {
    let text = read_file(path)?;
    // ASCII text in UTF-16 without a byte-order mark is also valid UTF-8.
    ensure!(!text.contains('\0'), "{} has a NUL byte; save it as UTF-8", path.display());
    Ok(text)
}
