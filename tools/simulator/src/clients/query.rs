//! The reads that clients send, and one form for all their answers.

use recallstore_model::filter::Filter;
use recallstore_model::{Entry, OwnedEntry, Token};
use recallstore_replica::{
    ListRequest, ReadMode, ReadResponse, Replica, RequestResult, Scope, SearchRequest,
};

/// A filter that the model can evaluate without the product's filter code.
#[derive(Clone, Copy, Debug)]
pub enum Condition {
    LevelEquals(u8),
    LevelAtLeast(u8),
    LevelMissing,
    TextContains(&'static str),
}

impl Condition {
    pub fn to_filter(self) -> Filter {
        let json = match self {
            Self::LevelEquals(level) => format!(r#"{{"level":{level}}}"#),
            Self::LevelAtLeast(level) => format!(r#"{{"level":{{"$gte":{level}}}}}"#),
            Self::LevelMissing => r#"{"level":{"$exists":false}}"#.to_owned(),
            Self::TextContains(word) => format!(r#"{{"$text":{{"$contains":"{word}"}}}}"#),
        };
        Filter::parse(&json).expect("a valid filter")
    }

    pub fn matches_entry(self, entry: Entry<'_>) -> bool {
        let stored = entry.metadata().bytes().find(u8::is_ascii_digit).map(|digit| digit - b'0');
        match self {
            Self::LevelEquals(level) => stored == Some(level),
            Self::LevelAtLeast(level) => stored >= Some(level),
            Self::LevelMissing => stored.is_none(),
            Self::TextContains(word) => entry.text().contains(word),
        }
    }
}

#[derive(Clone, Debug)]
pub enum Query {
    Get { assistant: String, id: String },
    Trace { assistant: String, id: String },
    Search(SearchRequest, Option<Condition>),
    List(ListRequest, Option<Condition>),
    Assistants { prefix: String, after: Option<String>, limit: usize },
}

#[derive(Debug, Default, PartialEq)]
pub struct Answer {
    pub entries: Vec<OwnedEntry>,
    pub score_bits: Vec<u64>,
    pub assistants: Vec<String>,
    pub has_more: bool,
}

impl Answer {
    pub fn from_entries(entries: impl IntoIterator<Item = OwnedEntry>) -> Self {
        Self { entries: entries.into_iter().collect(), ..Self::default() }
    }
}

impl Query {
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::Get { .. } => "get",
            Self::Trace { .. } => "trace",
            Self::Search(..) => "search",
            Self::List(..) => "list",
            Self::Assistants { .. } => "assistants",
        }
    }

    pub fn execute_on(
        &self,
        replica: &Replica,
        token: &Token,
        mode: ReadMode,
    ) -> RequestResult<ReadResponse<Answer>> {
        Ok(match self {
            Self::Get { assistant, id } => {
                map_response(replica.get_memory(assistant, id, token, mode)?, Answer::from_entries)
            }
            Self::Trace { assistant, id } => {
                map_response(replica.trace_memory(assistant, id, token, mode)?, |trace| {
                    let has_more = trace.as_ref().is_some_and(|trace| trace.is_truncated);
                    let entries = trace.map(|trace| [vec![trace.current], trace.history].concat());
                    Answer { has_more, ..Answer::from_entries(entries.unwrap_or_default()) }
                })
            }
            Self::Search(request, _) => {
                map_response(replica.search_memories(request, token, mode)?, |results| Answer {
                    score_bits: results.hits.iter().map(|hit| hit.score.to_bits()).collect(),
                    ..Answer::from_entries(results.hits.into_iter().map(|hit| hit.entry))
                })
            }
            Self::List(request, _) => {
                map_response(replica.list_memories(request, token, mode)?, |page| Answer {
                    has_more: page.next_cursor.is_some(),
                    ..Answer::from_entries(page.entries)
                })
            }
            Self::Assistants { prefix, after, limit } => {
                let response = replica.list_assistants(
                    &Scope::Prefix(prefix.clone()),
                    after.as_deref(),
                    *limit,
                    token,
                    mode,
                )?;
                map_response(response, |page| Answer {
                    assistants: page.assistants,
                    has_more: page.has_more,
                    ..Answer::default()
                })
            }
        })
    }
}

fn map_response<T>(
    response: ReadResponse<T>,
    convert: impl FnOnce(T) -> Answer,
) -> ReadResponse<Answer> {
    ReadResponse { value: convert(response.value), context: response.context }
}
