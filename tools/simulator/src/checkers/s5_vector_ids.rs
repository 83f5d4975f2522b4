//! S5: a memory's `vector_id` is the same in every answer of every replica.

use recallstore_model::Entry;

use super::Observations;

pub fn check_vector_id(observations: &mut Observations, entry: Entry<'_>) {
    let (key, actual) = ((entry.assistant().to_owned(), entry.id().to_owned()), entry.vector_id());
    let expected = *observations.vector_ids.entry(key).or_insert(actual);
    require!("S5", actual == expected, "{entry:?} has vector_id {actual}, but had {expected}");
}
