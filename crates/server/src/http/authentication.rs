//! The format of API keys, and the check of a request's key and rate limit.
//!
//! A key is `rs_ID_SECRET`. Its 60 bytes are one BLAKE3 block, and 192 of its bits are secret, so
//! a fast hash without a salt is safe.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use base64_simd::URL_SAFE_NO_PAD;
use recallstore_api::headers::{Header, Headers};
use recallstore_model::{ErrorCode, KeyId, StoreError, TokenKey, hash_parts};
use recallstore_replica::{ApiKey, Host, Replica};

use super::ApiResult;
use crate::host::ProcessHost;

const PREFIX: &str = "rs_";
const KEY_BYTES: usize = 60;
const NANOSECONDS_PER_SECOND: u64 = 1_000_000_000;

/// Who sent a request.
pub(super) enum Caller {
    /// The key of `admin_key_hash`. It works whatever the state of the replica is.
    Root,
    Key(Arc<ApiKey>),
}

/// Invariant: it accepts a key other than the root key only while the replica can lack no
/// revocation of it.
pub(super) struct Authenticator {
    pub replica: Arc<Replica>,
    pub host: Arc<ProcessHost>,
    pub admin_key_hash: blake3::Hash,
    /// The secret from which keys are derived.
    pub token_key: TokenKey,
}

impl Authenticator {
    /// Counts one request of `caller`. A request that is forwarded counts only on its target.
    pub fn check_rate_limit(&self, caller: &Caller) -> ApiResult<()> {
        if let Caller::Key(key) = caller
            && let Some(rate) = key.record.rate_limit
            && !try_admit_request(&key.next_request_at, rate, self.host.get_monotonic_time())
        {
            let id = key.id;
            let message = format!("key {id} exceeds its rate_limit of {rate} requests per second");
            return Err(StoreError::new(ErrorCode::RateLimited, message));
        }
        Ok(())
    }

    pub fn identify_caller(&self, headers: &Headers) -> ApiResult<Caller> {
        let text = parse_bearer_key(headers)?;
        // `blake3::Hash` compares in constant time.
        let hash = blake3::hash(text);
        if hash == self.admin_key_hash {
            return Ok(Caller::Root);
        }
        let refuse_unknown =
            || refuse_key("the key in the Authorization header is not a key of this cluster");
        let id = parse_key_id(text).ok_or_else(refuse_unknown)?;
        let state = self.replica.keys().find_key(id)?;
        let key = state.key.filter(|key| hash == key.record.hash).ok_or_else(refuse_unknown)?;
        key.check_not_revoked()?;
        self.replica.keys().check_lost_revocations()?;
        Ok(Caller::Key(key))
    }

    /// Returns a key's id and text. Equal seeds give equal keys on all members.
    pub fn derive_key(&self, seed: &[u8]) -> (KeyId, String) {
        let secret = blake3::derive_key("recallstore API key", &self.token_key.0);
        let hash = blake3::keyed_hash(&secret, seed);
        let (number, secret) = hash.as_bytes().split_first_chunk().expect("the hash has 32 bytes");
        let id = self.build_key_id(u64::from_le_bytes(*number));
        (id, format!("{PREFIX}{id}_{}", URL_SAFE_NO_PAD.encode_to_string(secret)))
    }

    pub fn build_key_id(&self, number: u64) -> KeyId {
        let cluster_id = self.replica.config().cluster_id;
        let hash = hash_parts(&[&cluster_id.0.to_le_bytes(), &number.to_le_bytes()]);
        KeyId { number, checksum: u128::from_le_bytes(hash) as u32 }
    }
}

pub(super) fn parse_bearer_key(headers: &Headers) -> ApiResult<&[u8]> {
    const SCHEME: &[u8] = b"Bearer ";
    match headers.get(Header::Authorization).and_then(|value| value.split_at_checked(SCHEME.len()))
    {
        Some((scheme, key)) if scheme.eq_ignore_ascii_case(SCHEME) => Ok(key.trim_ascii_start()),
        _ => Err(refuse_key("the header `Authorization: Bearer KEY` is missing")),
    }
}

fn parse_key_id(key: &[u8]) -> Option<KeyId> {
    let key: &[u8; KEY_BYTES] = key.try_into().ok()?;
    KeyId::parse(&key[PREFIX.len()..][..KeyId::DIGIT_COUNT])
}

fn refuse_key(message: impl Into<String>) -> StoreError {
    StoreError::new(ErrorCode::Unauthorized, message)
}

/// The generic cell rate algorithm, with a burst of one second's requests. `next_request_at` is
/// the time in nanoseconds at which the next request would be due if all were evenly spaced.
fn try_admit_request(next_request_at: &AtomicU64, rate: u32, now: Duration) -> bool {
    let (now, interval) = (now.as_nanos() as u64, NANOSECONDS_PER_SECOND / u64::from(rate.max(1)));
    let advance_time = |due_at: u64| {
        Some(due_at.max(now) + interval).filter(|next| next - now <= NANOSECONDS_PER_SECOND)
    };
    next_request_at.fetch_update(Ordering::Relaxed, Ordering::Relaxed, advance_time).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_limit_admits_a_burst_of_one_second_and_then_the_rate() {
        let state = AtomicU64::new(0);
        let count_admitted = |milliseconds| {
            let now = Duration::from_millis(milliseconds);
            (0..1000).filter(|_| try_admit_request(&state, 100, now)).count()
        };
        assert_eq!([0, 0, 9, 10, 510, 60_000].map(count_admitted), [100, 0, 0, 1, 50, 100]);
    }
}
