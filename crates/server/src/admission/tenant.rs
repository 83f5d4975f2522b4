//! Identifies the party whose share of a resource a request uses.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use recallstore_model::KeyScope;

/// Randomly seeded, so that no client can choose a name that collides with another.
static HASHER: LazyLock<RandomState> = LazyLock::new(RandomState::new);

/// The scope of an API key, and the assistant within that scope which a request names.
///
/// Both are hashed to one of a fixed number of buckets, as in stochastic fair queueing, so usage
/// is counted without a shared map. Tenants in the same bucket have one share together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Tenant {
    scope_bucket: u16,
    assistant_bucket: u16,
    is_unscoped: bool,
}

impl Tenant {
    pub const BUCKET_COUNT: usize = 1 << 14;
    /// All clients without a valid key.
    pub const ANONYMOUS: Self = Self::from_bucket(0);
    /// Requests of an unscoped key that name no assistant.
    const UNSCOPED: Self = Self { is_unscoped: true, ..Self::from_bucket(1) };
    const RESERVED_BUCKET_COUNT: u64 = 2;

    pub const fn from_bucket(bucket: u16) -> Self {
        Self { scope_bucket: bucket, assistant_bucket: bucket, is_unscoped: false }
    }

    pub fn from_key_scope(scope: &KeyScope) -> Self {
        match scope {
            KeyScope::All => Self::UNSCOPED,
            KeyScope::Assistant(name) | KeyScope::Prefix(name) => {
                Self::from_bucket(Self::compute_bucket(name))
            }
        }
    }

    /// Returns the tenant of a request for the assistant or prefix `name`. Under an unscoped key,
    /// each name is a tenant of its own.
    pub fn with_assistant(self, name: &str) -> Self {
        let assistant_bucket = Self::compute_bucket(name);
        let scope_bucket = if self.is_unscoped { assistant_bucket } else { self.scope_bucket };
        Self { scope_bucket, assistant_bucket, ..self }
    }

    /// Whether the key is for all assistants, so that the key alone does not name the tenant.
    pub fn is_unscoped(self) -> bool {
        self.is_unscoped
    }

    pub fn scope_bucket(self) -> u16 {
        self.scope_bucket
    }

    pub fn assistant_bucket(self) -> u16 {
        self.assistant_bucket
    }

    fn compute_bucket(name: &str) -> u16 {
        let hashed_count = Self::BUCKET_COUNT as u64 - Self::RESERVED_BUCKET_COUNT;
        (Self::RESERVED_BUCKET_COUNT + HASHER.hash_one(name) % hashed_count) as u16
    }
}
