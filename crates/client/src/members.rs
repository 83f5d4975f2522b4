//! The operations on the membership. Repeating a change has no further effect.

use bytes::Bytes;
use http::{Method, StatusCode};
use recallstore_api::{
    AssistantsResponse, Member, MemberReceipt, MembersResponse, RemovalMode, RemoveMemberRequest,
};
use recallstore_model::ReplicaName;
use serde::de::DeserializeOwned;

use crate::call::dispatch_request;
use crate::error::parse_body;
use crate::request::Request;
use crate::target::Target;
use crate::{Client, Error, WriteOptions};

pub(crate) const MEMBERS_PATH: &str = "/v1/cluster/members";

impl Client {
    pub async fn list_members(&self) -> Result<MembersResponse, Error> {
        self.send_member_request(Request::new(Method::GET, MEMBERS_PATH.to_owned())?).await
    }

    pub async fn add_member(&self, member: &Member) -> Result<MemberReceipt, Error> {
        let request = Request::new(Method::POST, MEMBERS_PATH.to_owned())?.with_body(member)?;
        self.send_member_request(request.into_write(WriteOptions::default())?).await
    }

    pub async fn remove_member(
        &self,
        name: ReplicaName,
        mode: RemovalMode,
    ) -> Result<MemberReceipt, Error> {
        let request = Request::new(Method::POST, format!("{MEMBERS_PATH}/{name}/remove"))?
            .with_body(&RemoveMemberRequest { name, mode })?;
        self.send_member_request(request.into_write(WriteOptions::default())?).await
    }

    /// Lists the first assistants from `start` up to `end`, for a key without a scope. Only members
    /// of the shard of that range can answer.
    pub async fn list_assistants_in_range(
        &self,
        start: &str,
        end: Option<&str>,
        limit: usize,
    ) -> Result<AssistantsResponse, Error> {
        let mut target = Target::new("/v1/assistants")
            .with_parameter("limit", &limit.to_string())
            .with_parameter("range_start", start);
        if let Some(end) = end {
            target = target.with_parameter("range_end", end);
        }
        self.send_member_request(Request::new(Method::GET, target.into())?).await
    }

    pub(crate) async fn send_member_request<T: DeserializeOwned>(
        &self,
        request: Request,
    ) -> Result<T, Error> {
        let request = request.mark_long_if(true);
        let body: Bytes = dispatch_request(self, &request).await?;
        parse_body(StatusCode::OK, &body).map_err(|failure| request.build_error(failure))
    }
}
