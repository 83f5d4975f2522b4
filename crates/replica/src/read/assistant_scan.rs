//! Yields the assistants of a scope, and the index views of each.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::{Either, Itertools};
use recallstore_index::{AssistantIndex, CacheMiss, IndexSnapshot};
use recallstore_model::ShardRange;
use recallstore_model::limits::MAX_NAMED_ASSISTANTS;
use recallstore_storage::{ExecutionMode, StorageResult};

use super::ReadAttempt;
use super::environment::ReadEnvironment;
use super::prefix::PrefixNames;
use crate::Scope;
use crate::error::{Failure, require_blocking};
use crate::store::snapshot::build_header_only_winner_error;

type View = Arc<AssistantIndex>;
type Names<'a> = Box<dyn Iterator<Item = StorageResult<String>> + Send + 'a>;

/// Invariant: the token of `attempt` covers every view that the scan has yielded.
pub(super) struct AssistantScan<'a> {
    attempt: ReadAttempt<'a>,
    index: IndexSnapshot<'a>,
    range: Option<&'a ShardRange>,
    mode: ExecutionMode,
    first_names: std::vec::IntoIter<Cow<'a, str>>,
    /// Those of a prefix beyond the first `MAX_NAMED_ASSISTANTS`.
    later_names: Option<Names<'a>>,
    large_views: BTreeMap<String, View>,
    yielded_count: usize,
}

impl<'a> AssistantScan<'a> {
    /// The scan begins at `start` inclusive.
    pub fn new(
        attempt @ ReadAttempt { snapshot, .. }: ReadAttempt<'a>,
        environment: &dyn ReadEnvironment,
        scope: &'a Scope,
        start: Option<&'a str>,
        mode: ExecutionMode,
    ) -> Result<Self, Failure> {
        scope.check_shard(&snapshot.shard)?;
        let (scope, range) = scope.split_range();
        let start =
            start.max(range.map(|range| range.start.as_str()).filter(|name| !name.is_empty()));
        let (first_names, later_names) = match scope {
            Scope::Named(assistants) => {
                let names =
                    assistants.iter().map(String::as_str).filter(|name| Some(*name) >= start);
                let mut names = Vec::from_iter(names.map(Cow::Borrowed));
                names.sort_unstable();
                names.dedup();
                (names, None)
            }
            Scope::Prefix(prefix) => {
                // The scan skips assistants without memories, and must follow their erases too.
                attempt.observe_time(environment.read_version_clock());
                let mut names = PrefixNames::new(snapshot, prefix, mode)?.iter_names(start);
                let first_names = names.by_ref().take(MAX_NAMED_ASSISTANTS).map_ok(Cow::Owned);
                (first_names.try_collect()?, Some(Box::new(names) as Names<'a>))
            }
            Scope::Clipped(..) => unreachable!("a scope has at most one range"),
        };
        let mut scan = Self {
            attempt,
            index: snapshot.index().with_terms(attempt.needs_terms),
            range,
            mode,
            first_names: first_names.into_iter(),
            later_names,
            large_views: BTreeMap::new(),
            yielded_count: 0,
        };
        scan.take_large_views().map(|()| scan)
    }

    /// Other readers advance a view beyond the snapshot while this one scans earlier assistants.
    /// So the views that are costly to build privately are taken first, when a retry is cheap.
    fn take_large_views(&mut self) -> Result<(), Failure> {
        let ReadAttempt { snapshot, is_last, code_use, .. } = self.attempt;
        let later_names = self.first_names.as_slice().iter().skip(1);
        for name in later_names.filter(|name| snapshot.cache.has_large_view(name)) {
            match snapshot.cache.get_view_for(&self.index, name, code_use, self.mode)? {
                Ok(view) => _ = self.large_views.insert(name.to_string(), view),
                Err(CacheMiss::StaleSnapshot) if !is_last => return Err(Failure::StaleSnapshot),
                Err(_) => {}
            }
        }
        Ok(())
    }

    /// Returns the next name in ascending order.
    pub fn next_assistant(&mut self) -> Result<Option<Cow<'a, str>>, Failure> {
        let name = match (self.first_names.next(), &mut self.later_names) {
            (None, Some(names)) => names.next().transpose()?.map(Cow::Owned),
            (name, _) => name,
        };
        self.yielded_count += 1;
        Ok(name.filter(|name| self.range.is_none_or(|range| range.is_below_end(name))))
    }

    /// Yields the view of the latest result of `next_assistant`. An assistant that is large and not
    /// cached has several parts, in id order.
    pub fn iter_views<'n>(
        &mut self,
        assistant: &'n str,
    ) -> Result<impl Iterator<Item = Result<View, Failure>> + use<'a, 'n>, Failure>
    where
        'a: 'n,
    {
        let attempt @ ReadAttempt { snapshot, .. } = self.attempt;
        snapshot.check_parents(assistant)?;
        snapshot.check_lost_removals(assistant)?;
        let views = if let Some(view) = self.find_cached_view(assistant)? {
            Either::Left(std::iter::once(Ok(view)))
        } else {
            require_blocking(self.mode)?;
            let part_bytes = snapshot.cache.settings().view_part_bytes;
            Either::Right(Box::new(self.index.iter_view_parts(assistant, part_bytes)?))
        };
        Ok(views.map(move |view| record_view(attempt, assistant, view?)))
    }

    fn find_cached_view(&mut self, assistant: &str) -> Result<Option<View>, Failure> {
        let ReadAttempt { snapshot, is_last, code_use, .. } = self.attempt;
        if let Some(view) = self.large_views.remove(assistant) {
            return Ok(Some(view));
        }
        // A wide scan must not evict the views of active assistants.
        if self.yielded_count > MAX_NAMED_ASSISTANTS {
            return Ok(None);
        }
        match snapshot.cache.get_view_for(&self.index, assistant, code_use, self.mode)? {
            Err(CacheMiss::StaleSnapshot) if self.yielded_count == 1 && !is_last => {
                Err(Failure::StaleSnapshot)
            }
            Err(CacheMiss::TooLarge) => {
                tracing::debug!("reading an assistant that does not fit in the cache");
                Ok(None)
            }
            result => Ok(result.ok()),
        }
    }
}

/// Adds to the token of `attempt` what any answer from `view` depends on.
fn record_view(attempt: ReadAttempt<'_>, assistant: &str, view: View) -> Result<View, Failure> {
    if let Some(id) = view.find_header_only_winner() {
        return Err(build_header_only_winner_error(assistant, &id).into());
    }
    let (timestamp, version) = view.get_newest_version();
    attempt.observe_version(timestamp, version);
    // Any of them can be the reason why the answer lacks a memory.
    view.iter_removal_ids().for_each(|entry_id| attempt.record_read(entry_id, timestamp));
    Ok(view)
}
