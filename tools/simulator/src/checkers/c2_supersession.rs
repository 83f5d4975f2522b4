//! C2: a write supersedes what its replica held, and what its session wrote or read.

use recallstore_model::{Entry, OperationKind, Sequence, Version, VersionVector};
use recallstore_replica::{Operation, Precondition, WriteAction};

use crate::Simulation;
use crate::clients::{Write, WriteInput};
use crate::faults::list_recoverable_frames;
use crate::model::{Model, Record};

pub fn check_record(model: &Model, write: &Write, record: &Record, held: &VersionVector) {
    let entry = record.entry.as_entry();
    let (assistant, timestamp, seen) =
        (entry.assistant(), entry.timestamp(), write.session.max_timestamp);
    require!(
        "C2",
        timestamp > seen,
        "{entry:?} has timestamp {timestamp}, but its session saw {seen}"
    );
    if let Some(winner) = model.iter_versions(assistant, entry.id(), held).next() {
        // An add whose id exists is a late attempt, which must lose.
        let is_add = entry.operation() == OperationKind::Add;
        require!(
            "C2",
            is_add || record.get_rank() > winner.get_rank(),
            "{record:?} loses to {winner:?}"
        );
    }
    if let Some(erase) = model.iter_versions(assistant, "", held).next() {
        require!("C2", record.creation >= erase.revision, "the earlier {erase:?} hides {record:?}");
    }
    if entry.operation() == OperationKind::Erase {
        for live in model.list_live(|name| name == assistant, held) {
            require!("C2", live.as_entry().timestamp() < timestamp, "{entry:?} precedes {live:?}");
        }
    }
}

/// A version that no replica holds any more was never acknowledged, and has disappeared.
pub fn check_read_version(simulation: &Simulation, write: &Write, record: &Record) {
    let entry = record.entry.as_entry();
    let key = (entry.assistant().to_owned(), entry.id().to_owned());
    let Some(read) = write.session.read_versions.get(&key) else { return };
    let holds_version = |node: usize| match &simulation.nodes[node].process {
        Some(process) => process.watermark.contains(read.incarnation, read.sequence),
        None => can_recover_version(simulation, node, read),
    };
    require!(
        "C2",
        entry.operation() == OperationKind::Add
            || (record.generation, record.revision) > (read.generation, read.revision)
            || !simulation.list_nodes().any(holds_version),
        "{record:?} loses to {read:?}, which its session read"
    );
}

/// Whether the disk has the frame of `version`, and all earlier frames of its origin.
fn can_recover_version(simulation: &Simulation, node: usize, version: &Version) -> bool {
    let recoverable = list_recoverable_frames(simulation, node);
    let ids = (1..).map(|sequence| (version.incarnation, Sequence(sequence)));
    (ids.filter(|id| simulation.model.find_entry(*id).is_none_or(Entry::ends_frame)))
        .take_while(|id| recoverable.contains(id))
        .any(|id| id.1 >= version.sequence)
}

/// `If-Match` is atomic on one replica: an update supersedes exactly the version that it names.
pub fn check_precondition(input: &WriteInput, position: usize, base: Option<&Record>) {
    if let WriteAction::Batch(operations) = &input.action
        && let Operation::Update { precondition: Precondition::Matches(tags), .. } =
            &operations[position]
    {
        let is_match = base.is_some_and(|base| tags.contains(&base.entry.as_entry().entity_tag()));
        require!("C2", is_match, "an update with If-Match {tags:?} replaced {base:?}");
    }
}
