//! Answers the gossip calls of other replicas.

use recallstore_model::{ErrorCode, StoreError};
use recallstore_replica::KEY_BUCKET_COUNT;
use serde::Serialize;

use super::Gossip;
use super::message::{Call, Comparison, Digests};
use crate::sharding::transport::ShardPeer;

impl Gossip {
    /// Executes the encoded call in `body`, and returns the encoded response.
    pub async fn handle_call(&self, peer: ShardPeer, body: &[u8]) -> Result<Vec<u8>, StoreError> {
        self.check_caller(peer).inspect_err(|error| self.warn_rarely(&error.message))?;
        let call = postcard::from_bytes(body)
            .map_err(|error| StoreError::invalid_request(format!("malformed call: {error}")))?;
        Ok(match call {
            Call::Compare(digests) => encode_response(&self.build_comparison(&digests)),
            Call::MergeMap(records) => {
                let result = self.shards.merge_records(&records);
                result.map_err(|error| StoreError::invalid_request(format!("{error:#}")))?;
                encode_response(&())
            }
            Call::PullKeys(buckets) => {
                let has_current_keys = self.replica.keys().check_keys_current().is_ok();
                let table = self.replica.keys().load_key_table();
                let copies = buckets.iter().flat_map(|(bucket, known)| {
                    table.list_missing_copies(usize::from(*bucket) % KEY_BUCKET_COUNT, known)
                });
                // A key without its revocation would come into force in the caller's shard.
                let copies = copies.filter(|copy| has_current_keys || copy.is_revoked());
                encode_response(&Vec::from_iter(copies))
            }
            Call::PushKeys(copies) => encode_response(&self.accept_push(&copies).await?),
            Call::FetchMap(digest) => {
                let view = self.shards.borrow_current_view(&self.replica);
                encode_response(&if view.map_digest == digest { &[] } else { view.map.records() })
            }
            Call::ReserveName(name, shard_id) => {
                encode_response(&self.accept_reservation(name, shard_id))
            }
        })
    }

    /// A new member is not in the map yet, so the token key stands for its addition.
    fn check_caller(&self, peer: ShardPeer) -> Result<(), StoreError> {
        let view = self.shards.borrow_view();
        let cause = if view.removed_names.contains(&peer.name) {
            "was removed from the cluster"
        } else if !peer.has_proven_token_key && view.map.find_member(peer.name).is_none() {
            "is not in the shard map, and has another token key"
        } else {
            return Ok(());
        };
        let message = format!("refused gossip from {}, which {cause}", peer.name);
        Err(StoreError::new(ErrorCode::Forbidden, message))
    }

    fn build_comparison(&self, caller: &Digests) -> Comparison {
        self.replica.peer_path().handle_version_report(caller.version_clock);
        // Checked first, so that the digests are those of current keys.
        let has_current_keys = self.replica.keys().check_keys_current().is_ok();
        let is_awaiting_exchange = self.replica.peer_path().is_awaiting_shard_exchange();
        let digests = self.build_digests();
        let (mut records, mut bucket_digests) = (Vec::new(), Vec::new());
        if digests.map_digest != caller.map_digest {
            records = self.shards.borrow_view().map.records().to_vec();
        }
        if digests.key_digest != caller.key_digest {
            bucket_digests = self.replica.keys().load_key_table().get_bucket_digests().to_vec();
        }
        Comparison { digests, records, bucket_digests, has_current_keys, is_awaiting_exchange }
    }
}

fn encode_response(response: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(response).expect("a response always serializes")
}
