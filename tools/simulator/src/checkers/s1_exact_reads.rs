//! S1: every answer equals a brute-force evaluation at the watermark in its response.

use std::cmp::Reverse;

use recallstore_model::{
    DateTime, EmbeddingKind, KEY_ASSISTANT, OwnedEntry, Sequence, VersionVector,
};
use recallstore_replica::{ListOrder, ListRequest, LogPage, QueryInput, Scope, SearchRequest};

use super::Read;
use super::e1_retention::is_known_form;
use crate::Simulation;
use crate::clients::{Answer, Condition, Query};
use crate::model::EntryId;

pub fn check_answer(promise: &str, read: &Read, answer: &Answer, expected: &Answer) {
    let Read { node, query, .. } = read;
    require!(
        promise,
        answer == expected,
        "node {node} answered {query:?} with {answer:?}, not {expected:?}"
    );
}

/// The page must reach `limit` entries or the sequence `last`, must omit the reserved entries,
/// and may otherwise omit only removed ones.
pub fn check_log_page(
    simulation: &Simulation,
    first: EntryId,
    last: Sequence,
    limit: usize,
    page: &LogPage,
) {
    let is_removed = |sequence| {
        let id = (first.0, Sequence(sequence));
        simulation.observations.compacted.removed.contains(&id)
            || simulation
                .model
                .find_entry(id)
                .is_some_and(|entry| entry.assistant() == KEY_ASSISTANT)
    };
    let mut next = first.1.0;
    let is_ordered = page.entries.iter().map(OwnedEntry::as_entry).all(|entry| {
        let mut omitted = std::mem::replace(&mut next, entry.sequence().0 + 1)..entry.sequence().0;
        entry.incarnation() == first.0
            && !entry.is_skip()
            && entry.assistant() != KEY_ASSISTANT
            && is_known_form(simulation, entry)
            && omitted.start <= omitted.end
            && omitted.all(is_removed)
    });
    let count = page.entries.len();
    let is_complete = count == limit || count < limit && (next..=last.0).all(is_removed);
    require!(
        "S1",
        is_ordered && is_complete,
        "a read of {limit} entries from {first:?} to {last} gave {page:?}"
    );
}

pub fn evaluate_query(simulation: &Simulation, query: &Query, watermark: &VersionVector) -> Answer {
    let model = &simulation.model;
    let list_matches = |scope: &Scope, condition: &Option<Condition>| {
        let is_selected = |assistant: &str| match scope {
            Scope::Named(names) => names.iter().any(|name| name == assistant),
            Scope::Prefix(prefix) => assistant.starts_with(prefix),
        };
        let mut live = model.list_live(is_selected, watermark);
        live.retain(|entry| {
            condition.is_none_or(|condition| condition.matches_entry(entry.as_entry()))
        });
        live
    };
    match query {
        Query::Get { assistant, id } => Answer::from_entries(
            model.find_live(assistant, id, watermark).map(|live| live.entry.clone()),
        ),
        Query::Trace { assistant, id } => {
            let current = model.find_current(assistant, id, watermark).map(|record| &record.entry);
            let versions =
                model.iter_versions(assistant, id, watermark).map(|record| &record.entry);
            let history = versions.filter(|entry| Some(*entry) != current);
            Answer::from_entries(current.into_iter().chain(history).cloned())
        }
        Query::Search(request, condition) => evaluate_search(
            request,
            list_matches(&request.scope, condition),
            simulation.parameters.dimension,
        ),
        Query::List(request, condition) => {
            evaluate_list(request, list_matches(&request.scope, condition))
        }
        Query::Assistants { prefix, after, limit } => {
            let live = list_matches(&Scope::Prefix(prefix.clone()), &None);
            let mut names: Vec<_> = live.iter().map(|entry| entry.as_entry().assistant()).collect();
            names.dedup();
            names.retain(|name| Some(*name) > after.as_deref());
            let assistants = names.iter().take(*limit).map(|name| (*name).to_owned()).collect();
            Answer { assistants, has_more: names.len() > *limit, ..Answer::default() }
        }
    }
}

fn evaluate_search(
    request: &SearchRequest,
    mut matches: Vec<&OwnedEntry>,
    dimension: usize,
) -> Answer {
    let (vector, kind) = match &request.query {
        QueryInput::Text(text) => {
            (recallstore_vector::embed_text(text, dimension), EmbeddingKind::BuiltIn)
        }
        QueryInput::Embedding(vector) => (vector.clone(), EmbeddingKind::Client),
    };
    // The bits of a score are defined by this function, which has its own reference tests.
    let scorer = recallstore_vector::Query::new(&vector);
    matches.retain(|entry| entry.as_entry().embedding_kind() == kind);
    let scored = matches
        .into_iter()
        .map(|entry| (scorer.compute_score(entry.as_entry().embedding_bytes()), entry));
    let mut hits: Vec<_> = scored.filter(|(score, _)| Some(*score) >= request.min_score).collect();
    // The sort is stable, so ties stay ordered by assistant and id.
    hits.sort_by(|left, right| right.0.total_cmp(&left.0));
    hits.truncate(request.k);
    Answer {
        score_bits: hits.iter().map(|(score, _)| score.to_bits()).collect(),
        ..Answer::from_entries(hits.into_iter().map(|(_, entry)| entry.clone()))
    }
}

fn evaluate_list<'a>(request: &'a ListRequest, mut matches: Vec<&'a OwnedEntry>) -> Answer {
    let build_key = |updated_at: DateTime, assistant: &'a str, id: &'a str| {
        (matches!(request.order, ListOrder::Newest).then_some(Reverse(updated_at)), assistant, id)
    };
    let get_key = |entry: &&'a OwnedEntry| {
        let entry = entry.as_entry();
        build_key(entry.updated_at(), entry.assistant(), entry.id())
    };
    let start = request
        .cursor
        .as_ref()
        .map(|cursor| build_key(cursor.updated_at, &cursor.assistant, &cursor.id));
    matches.retain(|entry| Some(get_key(entry)) > start);
    matches.sort_by_key(get_key);
    Answer {
        has_more: matches.len() > request.limit,
        ..Answer::from_entries(matches.into_iter().take(request.limit).cloned())
    }
}
