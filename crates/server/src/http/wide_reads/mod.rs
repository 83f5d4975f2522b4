//! Routes the reads that name their assistants in a body or a query, and answers those of several
//! shards. Such an answer is exact at each shard's watermark, or is refused as a whole
//! (journal/forwarding.md).

mod pages;
mod streams;
mod subrequests;

use recallstore_api::AssistantSelection;
use recallstore_api::headers::Header;
use recallstore_model::{ErrorCode, KeyScope, ShardMap, ShardRange, ShardRecord, StoreError};
use recallstore_replica::{Scope, check_scope};
use serde::Deserialize;

use self::subrequests::Subrequests;
use super::ApiResult;
use super::authorization::Access;
use super::forwarding::RoutedRequest;
use super::handlers::read_request::build_scope;
use super::handlers::shards::render_wrong_shard;
use super::response::Response;
use super::route::{Parameters, ReadRoute};

/// The fields of a body that select its assistants.
#[derive(Deserialize)]
struct ScopeFields {
    assistants: Option<AssistantSelection>,
    assistant_prefix: Option<String>,
}

impl RoutedRequest<'_, '_> {
    /// Returns `None` if this replica's shard has all assistants of the request.
    pub(super) async fn route_wide_read(
        &mut self,
        route: &ReadRoute,
        parameters: &Parameters,
    ) -> ApiResult<Option<Response>> {
        if let Some(range) = &parameters.range {
            return self.check_range(range);
        }
        let scope = self.parse_scope(route, parameters).await?;
        let view = self.forwarder.shards.load_view();
        let owners = find_owners(&view.map, &scope);
        self.body.executor.set_assistant(scope.get_first_name());
        match owners[..] {
            [owner] if owner.id == view.own_record().id => return Ok(None),
            [owner] => {
                return self.forward_to_shard(owner, scope.get_first_name(), false).await.map(Some);
            }
            _ => {}
        }
        if let Some(refusal) = self.start_forwarding(&owners)? {
            return Ok(Some(refusal));
        }
        self.body.executor.mark_forwarded(false);
        let body = self.body.peeked.clone();
        let mut subrequests = Subrequests::new(self, &scope, &owners);
        let result = match route {
            ReadRoute::Search { .. } => pages::search_memories(&mut subrequests).await,
            ReadRoute::List { .. } => pages::list_memories(&mut subrequests).await,
            ReadRoute::Count { .. } => pages::count_memories(&mut subrequests).await,
            ReadRoute::Assistants => pages::list_assistants(&mut subrequests, parameters).await,
            ReadRoute::Export => streams::export_memories(&mut subrequests).await,
            ReadRoute::Conflicts => streams::list_conflicts(&mut subrequests, parameters).await,
            ReadRoute::Get { .. } | ReadRoute::Trace { .. } => {
                unreachable!("it names its assistant")
            }
        };
        let result = result.or_else(|failure| subrequests.render_failure(failure));
        let time = subrequests
            .latest_time
            .max(self.forwarder.replica.clocks().get_time().map(|time| time.0));
        self.body.peeked = body;
        let mut response = result?;
        if let Some(time) = time {
            response.head.headers.insert_integer(Header::Time, time);
        }
        Ok(Some(response))
    }

    /// Refuses a subrequest unless this replica serves all of its `range`.
    fn check_range(&self, range: &ShardRange) -> ApiResult<Option<Response>> {
        range.validate()?;
        // The refusals would let a scoped key search for the boundaries, which can be names.
        if self.body.executor.peer_name.is_none() && *self.caller.scope() != KeyScope::All {
            let message = "range_start and range_end need a key for all assistants";
            return Err(StoreError::new(ErrorCode::Forbidden, message));
        }
        let view = self.forwarder.shards.load_view();
        let owners = Vec::from_iter(view.map.find_by_range(range));
        let is_served = view.own_record().range.contains_range(range);
        Ok((!is_served).then(|| render_wrong_shard(&self.forwarder.shards, self.caller, &owners)))
    }

    /// Returns the assistants of the request, which its caller may read. The body stays unread.
    async fn parse_scope(
        &mut self,
        route: &ReadRoute,
        parameters: &Parameters,
    ) -> ApiResult<Scope> {
        let scope = match (route, &parameters.assistant) {
            (ReadRoute::Assistants, _) => self.caller.narrow_prefix(&parameters.prefix)?,
            (ReadRoute::Conflicts, None) => {
                self.caller.check_access(&Access::Cluster)?;
                Scope::Prefix(String::new())
            }
            (_, name) => {
                let scope = match name {
                    Some(name) => Scope::Named(vec![name.clone()]),
                    None => {
                        let fields: ScopeFields = self.body.peek_json().await?;
                        build_scope(None, fields.assistants, fields.assistant_prefix)?
                    }
                };
                self.caller.check_read_scope(&scope)?;
                scope
            }
        };
        check_scope(&scope)?;
        Ok(scope)
    }
}

/// Returns the shards that can have an assistant of `scope`, ordered by range.
fn find_owners<'a>(map: &'a ShardMap, scope: &Scope) -> Vec<&'a ShardRecord> {
    let mut owners = match scope {
        Scope::Named(names) => Vec::from_iter(names.iter().map(|name| map.find_owner(name))),
        Scope::Prefix(prefix) => map.find_by_prefix(prefix).iter().collect(),
        Scope::Clipped(scope, _) => find_owners(map, scope),
    };
    owners.sort_by_key(|owner| owner.id);
    owners.dedup_by_key(|owner| owner.id);
    owners
}
