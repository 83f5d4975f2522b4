//! The data and traffic of the main job. Contents are functions of the seed, so the verifier
//! regenerates them instead of storing them.

pub mod content;
mod filter;
mod placement;
mod sizes;
mod traffic;
mod vectors;

pub use content::ContentIndex;
use fastrand::Rng;
pub use vectors::compute_dot_product;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use content::{Attributes, Content};
pub use filter::Filter;
pub use placement::{Placement, RequestSource};
pub use sizes::compute_assistant_sizes;
pub use traffic::{Operation, OperationKind, SESSIONS_PER_ASSISTANT, Traffic, TrafficShape};
pub use vectors::Vectors;

/// Separates the random streams that derive from one seed.
#[derive(Clone, Copy)]
enum Stream {
    Attributes,
    Embedding,
    Id,
    Placement,
    Popularity,
    Traffic,
}

/// A search, without its vector.
#[derive(Clone, Copy, Debug)]
pub struct Query {
    pub k: usize,
    pub filter: Option<Filter>,
    pub vector_seed: u64,
    /// If set, the vector is close to that of this content.
    pub similar_content: Option<ContentIndex>,
}

pub struct Workload {
    pub seed: u64,
    /// The number of memories that are loaded into each assistant.
    pub assistant_sizes: Vec<u32>,
    pub vectors: Vectors,
    pub placement: Placement,
    /// Independent of the seed, so that a seed can be repeated on a running cluster.
    run_id: u32,
}

impl Workload {
    pub fn new(seed: u64, assistant_sizes: Vec<u32>, vectors: Vectors) -> Self {
        Self {
            seed,
            assistant_sizes,
            vectors,
            placement: Placement::default(),
            run_id: fastrand::u32(..),
        }
    }

    fn create_rng(&self, stream: Stream, first_key: usize, second_key: u64) -> Rng {
        let keys = [stream as u64, first_key as u64, second_key];
        Rng::with_seed(xxh3_64_with_seed(bytemuck::bytes_of(&keys), self.seed))
    }

    /// The name starts with random hexadecimal digits, as a UUID does, so that the default shard
    /// boundaries divide the assistants evenly.
    pub fn format_assistant_name(&self, assistant_index: usize) -> String {
        let hash = xxh3_64_with_seed(&assistant_index.to_le_bytes(), self.seed) as u16;
        format!("{hash:04x}-bench-{:08x}-{assistant_index}", self.run_id)
    }

    /// Returns the assistant that gets [`TrafficShape::hot_share`]. It has a few hundred memories.
    pub fn get_hot_assistant_index(&self) -> usize {
        self.assistant_sizes.len() / 10
    }

    /// Returns the id of a loaded memory. It is random, as the ids that a store generates are.
    pub fn generate_id(&self, assistant_index: usize, memory: ContentIndex) -> String {
        format!("{:032x}", self.create_rng(Stream::Id, assistant_index, memory.into()).u128(..))
    }

    pub fn generate_content(&self, assistant_index: usize, index: ContentIndex) -> Content {
        let mut rng = self.create_rng(Stream::Attributes, assistant_index, index.into());
        Content::generate(&mut rng, index, self.generate_embedding(assistant_index, index))
    }

    fn generate_embedding(&self, assistant_index: usize, index: ContentIndex) -> Vec<f32> {
        let mut rng = self.create_rng(Stream::Embedding, assistant_index, index.into());
        self.vectors.generate_embedding(&mut rng, self.get_vector_offset(assistant_index), index)
    }

    pub fn generate_query_vector(&self, assistant_index: usize, query: &Query) -> Vec<f32> {
        let mut rng = Rng::with_seed(query.vector_seed);
        let offset = self.get_vector_offset(assistant_index);
        let mut vector =
            self.vectors.generate_query(&mut rng, offset, self.assistant_sizes[assistant_index]);
        if let Some(index) = query.similar_content {
            let embedding = self.generate_embedding(assistant_index, index);
            vector.iter_mut().zip(embedding).for_each(|(value, target)| *value += 2.0 * target);
            vector = vectors::normalize_vector(vector);
        }
        vector
    }

    fn get_vector_offset(&self, assistant_index: usize) -> usize {
        self.create_rng(Stream::Embedding, assistant_index, u64::MAX).u32(..) as usize
    }
}
