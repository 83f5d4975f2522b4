//! Draws requests on a few assistants and ids, so that most writes conflict.

use recallstore_model::limits::check_written_id;
use recallstore_model::{DateTime, EmbeddingKind, Entry, OwnedEntry, VersionVector};
use recallstore_replica::{
    Durability, EmbeddingInput, ListCursor, ListOrder, ListRequest, MemoryChanges, MemoryInput,
    Operation, Precondition, QueryInput, Scope, SearchRequest, WriteAction,
};

use super::{Condition, Query, RetryStyle, WriteIndex, WriteInput};
use crate::Simulation;
use crate::host::compute_wall_time;
use crate::model::Memory;
use crate::model::fields::METADATA_KEYS;
use crate::random::Draw;

const ASSISTANTS: [&str; 4] = ["team/a", "team/ab", "user", "team/b"];
const PREFIXES: [&str; 4] = ["", "team/", "team/a", "none"];
const WORDS: [&str; 5] = ["tea", "coffee", "travel", "Zürich", "音楽"];

/// Each text starts with its write's index, which identifies a write that has no key.
pub fn parse_write_index(entry: Entry<'_>) -> Option<WriteIndex> {
    entry.text().split(' ').next()?.parse().ok().map(WriteIndex)
}

impl Simulation {
    pub(super) fn draw_write_input(&mut self) -> WriteInput {
        let assistant = self.draw_assistant();
        let mut condition = None;
        let action = match self.rng.u32(..100) {
            0..3 => WriteAction::Erase,
            3..8 => {
                WriteAction::DeleteMatching(condition.insert(self.draw_condition()).to_filter())
            }
            8..13 => {
                let count = self.rng.usize(1..=4);
                let draw_item = |_| {
                    let id = self.draw_id(&assistant);
                    let latest = self.model.iter_written_versions(&assistant, &id).next();
                    let replaces = latest
                        .filter(|_| count == 1)
                        .map(|latest| latest.entry.as_entry().entity_tag());
                    (id, MemoryInput { replaces, ..self.draw_memory() })
                };
                WriteAction::Import((0..count).map(draw_item).collect())
            }
            choice => {
                let count = if choice < 33 { self.rng.usize(2..=6) } else { 1 };
                let draw_item = |_| {
                    let id = self.draw_id(&assistant);
                    self.draw_operation(&assistant, id, self.parameters.workload.update_percent)
                };
                WriteAction::Batch((0..count).map(draw_item).collect())
            }
        };
        self.draw_write_options(assistant, action, condition)
    }

    /// Most live memories are seldom written again, so a merged state lasts through compaction.
    pub(super) fn draw_live_entry(&mut self) -> Option<OwnedEntry> {
        let watermark = self.draw_watermark();
        Some(self.rng.choice(self.model.list_live(|_| true, &watermark))?.winner.entry.clone())
    }

    /// Draws an update of the memory of `entry`, or another operation if that seems to be gone.
    pub(super) fn draw_update_input(&mut self, entry: Entry<'_>) -> WriteInput {
        let update = self.draw_operation(entry.assistant(), entry.id().to_owned(), 100);
        self.draw_write_options(
            entry.assistant().to_owned(),
            WriteAction::Batch(vec![update]),
            None,
        )
    }

    fn draw_write_options(
        &mut self,
        assistant: String,
        action: WriteAction,
        condition: Option<Condition>,
    ) -> WriteInput {
        let ends_with_text = matches!(&action, WriteAction::Batch(operations)
            if matches!(operations.last(), Some(Operation::Add { .. } | Operation::Put { .. })));
        let style = match self.rng.u32(..10) {
            0 if ends_with_text => RetryStyle::NoKey,
            // An import ignores its key.
            _ if matches!(action, WriteAction::Import(_)) => RetryStyle::OpaqueKey,
            1..3 => RetryStyle::OpaqueKey,
            3 => RetryStyle::HostileTime,
            _ => RetryStyle::TimestampedKey,
        };
        let is_regional = self.parameters.region_sizes.len() > 1 && self.rng.draw_percent(15);
        let durability = if is_regional { Durability::Region } else { Durability::Replica };
        WriteInput { assistant, action, condition, style, durability }
    }

    pub(crate) fn draw_query(&mut self) -> Query {
        let (assistant, limit) = (self.draw_assistant(), self.rng.draw_item(&[1, 3, 10, 1000]));
        let id = self.draw_id(&assistant);
        let mut prefix_scope = Scope::Prefix(self.rng.draw_item(&PREFIXES).to_owned());
        if !self.focused_shard.id.is_root() {
            prefix_scope = Scope::Clipped(prefix_scope.into(), self.focused_shard.range.clone());
        }
        let condition = self.rng.bool().then(|| self.draw_condition());
        let filter = condition.map(Condition::to_filter);
        let scope = match self.rng.u32(..5) {
            0 => prefix_scope.clone(),
            1 => Scope::Named(vec![assistant.clone(), self.draw_assistant()]),
            _ => Scope::Named(vec![assistant.clone()]),
        };
        match self.rng.u32(..14) {
            0..2 => Query::Get { assistant, id },
            2 => Query::Trace { assistant, id },
            3 if self.rng.draw_percent(20) => Query::Conflicts {
                assistant: self.rng.bool().then_some(assistant),
                page_size: 1000,
            },
            3 => Query::Assistants {
                scope: prefix_scope,
                after: self.rng.bool().then_some(assistant),
                limit,
            },
            4..6 => {
                let order = self.rng.draw_item(&[ListOrder::Id, ListOrder::Newest]);
                let watermark = self.draw_watermark();
                let memory = self.model.find_memory(&assistant, &id, &watermark);
                let updated_at =
                    memory.map_or(DateTime(1), |memory| memory.merge_fields().get_updated_at());
                let cursor = self.rng.bool().then_some(ListCursor { assistant, id, updated_at });
                Query::List(ListRequest { scope, filter, limit, order, cursor }, condition)
            }
            6 => Query::Count(scope, condition),
            choice => {
                let query = match choice {
                    7 => None,
                    8..11 => Some(QueryInput::Text(self.draw_text())),
                    _ => Some(QueryInput::Embedding(self.draw_embedding())),
                };
                let keywords = matches!(choice, 7 | 8 | 11).then(|| self.draw_keywords());
                let is_hybrid = query.is_some() && keywords.is_some();
                let vector_weight = (self.rng.draw_item(&[None, Some(0.0), Some(0.8), Some(1.0)]))
                    .filter(|_| is_hybrid);
                let min_score = self.rng.draw_item(&[None, None, Some(0.0), Some(0.6)]);
                Query::Search(
                    SearchRequest {
                        scope,
                        query,
                        keywords,
                        vector_weight,
                        k: limit,
                        filter,
                        min_score,
                    },
                    condition,
                )
            }
        }
    }

    fn draw_operation(&mut self, assistant: &str, id: String, update_percent: u32) -> Operation {
        let (mut memory, watermark) = (self.draw_memory(), self.draw_watermark());
        let live = self.model.find_live(assistant, &id, &watermark).as_ref().map(Memory::to_record);
        let kind = live.as_ref().map(|live| live.fields.get_text_values().embedding_kind);
        // A text without an embedding is refused for such a memory.
        let needs_embedding = kind == Some(EmbeddingKind::Client) && self.rng.draw_percent(90);
        if needs_embedding && matches!(memory.embedding, EmbeddingInput::BuiltIn) {
            memory.embedding = EmbeddingInput::None;
        }
        if self.rng.draw_percent(if live.is_some() { update_percent } else { 5 }) {
            let tag = match self.rng.u32(..6) {
                0..2 => live.map(|live| live.entry.as_entry().entity_tag()),
                2 => self.clients.served_tags.get(&(assistant.to_owned(), id.clone())).copied(),
                _ => None,
            };
            let precondition =
                tag.map_or(Precondition::Exists, |tag| Precondition::Matches(vec![tag]));
            let changes = self.draw_changes(memory.into(), needs_embedding);
            return Operation::Update { id, precondition, changes };
        }
        match self.rng.u32(..9) {
            0..2 => Operation::Add { memory },
            2..4 => Operation::Delete { id },
            _ => Operation::Put { id, memory },
        }
    }

    /// Selects some fields of `all`, or replaces its metadata by a patch.
    fn draw_changes(&mut self, all: MemoryChanges, needs_embedding: bool) -> MemoryChanges {
        let expires_at = self.draw_expiry();
        if expires_at.is_some() && self.rng.draw_percent(60) {
            return MemoryChanges { expires_at, ..MemoryChanges::default() };
        }
        let all = MemoryChanges { expires_at, ..all };
        let MemoryChanges { text, metadata, embedding, created_at, updated_at, .. } = all.clone();
        let dates =
            MemoryChanges { created_at, updated_at, expires_at, ..MemoryChanges::default() };
        match self.rng.u32(..10) {
            0 if !needs_embedding => MemoryChanges { text, ..dates },
            0..2 => MemoryChanges { text, embedding, ..dates },
            2 => MemoryChanges { embedding, ..dates },
            3..5 => MemoryChanges { metadata, ..dates },
            5..8 => MemoryChanges { metadata_patch: Some(self.draw_patch()), ..dates },
            8 => MemoryChanges { metadata: None, metadata_patch: Some(self.draw_patch()), ..all },
            _ => all,
        }
    }

    fn draw_patch(&mut self) -> String {
        let key_count = self.rng.draw_item(&[1, 1, 2]);
        let members = self.rng.choose_multiple(METADATA_KEYS, key_count).into_iter().map(|key| {
            match self.rng.u8(..5) {
                4 => format!(r#""{key}":null"#),
                level if key == "level" => format!(r#""{key}":{level}"#),
                _ => format!(r#""{key}":{}"#, self.rng.u16(..)),
            }
        });
        format!("{{{}}}", Vec::from_iter(members).join(","))
    }

    fn draw_memory(&mut self) -> MemoryInput {
        let embedding = match self.rng.u32(..10) {
            0 => EmbeddingInput::None,
            1..5 => EmbeddingInput::BuiltIn,
            _ => EmbeddingInput::Client(self.draw_embedding()),
        };
        MemoryInput {
            text: self.draw_text(),
            metadata: self
                .rng
                .draw_percent(80)
                .then(|| format!(r#"{{"level":{},"tag":{}}}"#, self.rng.u8(..4), self.rng.u16(..))),
            embedding,
            created_at: self.rng.draw_percent(10).then(|| DateTime(self.rng.i64(0..1000))),
            updated_at: self.rng.draw_percent(20).then(|| DateTime(self.rng.i64(0..3))),
            expires_at: self.draw_expiry().flatten(),
            ..MemoryInput::default()
        }
    }

    /// Most times are within a fault's duration. Without expiries, it draws no random number.
    fn draw_expiry(&mut self) -> Option<Option<DateTime>> {
        let percent = self.parameters.workload.expiry_percent;
        if percent == 0 || !self.rng.draw_percent(percent) {
            return None;
        }
        let delay_millis = match self.rng.u32(..12) {
            0 => return Some(None),
            1 => -1000,
            2 => 1_000_000_000_000,
            3..6 => self.rng.i64(0..500),
            _ => self.rng.i64(500..5000),
        };
        Some(Some(DateTime(DateTime::from(compute_wall_time(self.now, 0)).0 + delay_millis * 1000)))
    }

    /// The state of some replica, which stands in for an earlier read by the client.
    fn draw_watermark(&mut self) -> VersionVector {
        let node = self.draw_node();
        self.nodes[node].held_while_ready.clone()
    }

    fn draw_skewed_index(&mut self, count: usize) -> usize {
        self.rng.usize(..count).min(self.rng.usize(..count))
    }

    fn draw_assistant(&mut self) -> String {
        let drawn = ASSISTANTS[self.draw_skewed_index(self.parameters.workload.assistant_count)];
        self.select_focused_assistant(drawn)
    }

    /// Returns `preferred` if the focused shard has it, and otherwise an assistant of that shard.
    pub(crate) fn select_focused_assistant(&self, preferred: &str) -> String {
        let range = &self.focused_shard.range;
        let mut names = [preferred].into_iter().chain(ASSISTANTS).chain(["a"]);
        names.find(|name| range.contains(name)).unwrap_or(&range.start).to_owned()
    }

    /// Sometimes takes the id of a recent entry, so that the ids of adds get updates and deletes.
    fn draw_id(&mut self, assistant: &str) -> String {
        let recent = self.clients.writes.iter().rev().take(8).nth(self.rng.usize(..24));
        let entry = recent.and_then(|write| write.frames.first()?.iter().next());
        match entry
            .filter(|entry| entry.assistant() == assistant && check_written_id(entry.id()).is_ok())
        {
            Some(entry) => entry.id().to_owned(),
            None => format!("m{}", self.draw_skewed_index(self.parameters.workload.id_count)),
        }
    }

    fn draw_text(&mut self) -> String {
        let [first, second] = [(); 2].map(|()| self.rng.draw_item(&WORDS));
        format!("{} {first} {second}", self.clients.writes.len())
    }

    /// Has one common word, and the index of a recent write, which few texts or none contain.
    fn draw_keywords(&mut self) -> String {
        let write_index = self.clients.writes.len().saturating_sub(self.rng.usize(..30));
        format!("{} {write_index}", self.rng.draw_item(&WORDS).to_uppercase())
    }

    /// Vectors form a few clusters with exact duplicates, so that scores are close or tie.
    fn draw_embedding(&mut self) -> Vec<f32> {
        let mut center = fastrand::Rng::with_seed(self.rng.u64(..4));
        let spread = self.rng.draw_item(&[0.0, 0.001, 1.0]);
        let draw_component = |_| center.f32() - 0.5 + spread * (self.rng.f32() - 0.5);
        (0..self.parameters.dimension).map(draw_component).collect()
    }

    fn draw_condition(&mut self) -> Condition {
        match self.rng.u32(..5) {
            0 => Condition::LevelEquals(self.rng.u8(..4)),
            1 => Condition::LevelAtLeast(self.rng.u8(..4)),
            2 => Condition::LevelMissing,
            3 => Condition::TextContains(self.rng.draw_item(&WORDS)),
            _ if self.rng.bool() => Condition::IdEquals(self.rng.draw_item(&["m0", "m1"])),
            _ => Condition::IdBelow(self.rng.draw_item(&["m", "m2"])),
        }
    }
}
