//! Decides which routes and assistants a key may use. docs/security.md describes the roles.

use recallstore_model::{ErrorCode, KeyId, KeyScope, Role, StoreError};
use recallstore_replica::Scope;

use super::ApiResult;
use super::authentication::Caller;
use super::route::{ClusterRoute, ReadRoute, Route};

/// What a route requires of its caller.
pub(super) enum Access<'a> {
    Public,
    /// At least this role. The handler applies the key's scope to whatever it reads or writes.
    Role(Role),
    /// At least this role, and a scope that contains this assistant.
    Assistant(Role, &'a str),
    /// The admin role for all assistants.
    Cluster,
}

impl Route {
    // A new route must not compile until its access is decided here.
    #[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
    pub fn get_required_access(&self) -> Access<'_> {
        match self {
            Self::Health | Self::Readiness | Self::Metrics | Self::OpenApi | Self::Console(_) => {
                Access::Public
            }
            Self::Read(
                ReadRoute::Get { assistant, .. }
                | ReadRoute::Trace { assistant, .. }
                | ReadRoute::Search { assistant: Some(assistant) }
                | ReadRoute::List { assistant: Some(assistant) }
                | ReadRoute::Count { assistant: Some(assistant) },
            ) => Access::Assistant(Role::Read, assistant),
            Self::Read(
                ReadRoute::Search { assistant: None }
                | ReadRoute::List { assistant: None }
                | ReadRoute::Count { assistant: None }
                | ReadRoute::Assistants
                | ReadRoute::Export
                | ReadRoute::Conflicts,
            )
            | Self::Status
            | Self::Shards
            | Self::Cluster(ClusterRoute::Overview) => Access::Role(Role::Read),
            Self::Write { assistant, .. } => Access::Assistant(Role::Write, assistant),
            Self::Keys(_) => Access::Role(Role::Admin),
            Self::Log(_)
            | Self::Activity
            | Self::ClusterActivity
            | Self::Backup(_)
            | Self::Audit
            | Self::Rebuild
            | Self::Compact
            | Self::ListLosses
            | Self::AcceptLosses
            | Self::Members(_)
            | Self::Split(_)
            | Self::Cluster(
                ClusterRoute::StartAudit | ClusterRoute::GetAudit | ClusterRoute::CancelAudit,
            ) => Access::Cluster,
        }
    }
}

impl Caller {
    pub fn key_id(&self) -> Option<KeyId> {
        if let Self::Key(key) = self { Some(key.id) } else { None }
    }

    pub fn is_admin(&self) -> bool {
        !matches!(self, Self::Key(key) if key.record.role < Role::Admin)
    }

    pub fn scope(&self) -> &KeyScope {
        if let Self::Key(key) = self { &key.record.scope } else { &KeyScope::All }
    }

    pub fn check_access(&self, access: &Access<'_>) -> ApiResult<()> {
        let check_role = |role| self.check_role(role, "this route");
        match *access {
            Access::Public => Ok(()),
            Access::Role(role) => check_role(role),
            Access::Assistant(role, name) => check_role(role).and(self.check_assistant(name)),
            Access::Cluster => check_role(Role::Admin).and(self.check_key_scope(&KeyScope::All)),
        }
    }

    /// Refuses a search or list as a whole, because a narrowed answer would look complete.
    pub fn check_read_scope(&self, scope: &Scope) -> ApiResult<()> {
        match scope {
            Scope::Named(names) => names.iter().try_for_each(|name| self.check_assistant(name)),
            Scope::Clipped(scope, _) => self.check_read_scope(scope),
            Scope::Prefix(prefix) if prefix.is_empty() => {
                self.check_role(Role::Admin, r#""assistants": "all""#)?;
                self.check_key_scope(&KeyScope::All)
            }
            Scope::Prefix(prefix) => self.check_key_scope(&KeyScope::Prefix(prefix.clone())),
        }
    }

    /// Returns the key's assistants among those that start with `prefix`.
    pub fn narrow_prefix(&self, prefix: &str) -> ApiResult<Scope> {
        match self.scope() {
            KeyScope::Assistant(own) if own.starts_with(prefix) => {
                Ok(Scope::Named(vec![own.clone()]))
            }
            KeyScope::Prefix(own) if own.starts_with(prefix) => Ok(Scope::Prefix(own.clone())),
            _ => (self.check_key_scope(&KeyScope::Prefix(prefix.to_owned())))
                .map(|()| Scope::Prefix(prefix.to_owned())),
        }
    }

    pub fn check_key_scope(&self, required: &KeyScope) -> ApiResult<()> {
        let own = self.scope();
        if own.contains_scope(required) {
            return Ok(());
        }
        let message = format!("the request needs {required}, but the key is limited to {own}");
        Err(StoreError::new(ErrorCode::Forbidden, message))
    }

    fn check_assistant(&self, name: &str) -> ApiResult<()> {
        // A permitted request allocates nothing.
        if self.scope().contains_assistant(name) {
            return Ok(());
        }
        self.check_key_scope(&KeyScope::Assistant(name.to_owned()))
    }

    fn check_role(&self, required: Role, subject: &str) -> ApiResult<()> {
        match self {
            Self::Key(key) if key.record.role < required => {
                let (required, own) = (required.as_str(), key.record.role.as_str());
                let message =
                    format!("{subject} needs role {required}, but the key has role {own}");
                Err(StoreError::new(ErrorCode::Forbidden, message))
            }
            _ => Ok(()),
        }
    }
}
