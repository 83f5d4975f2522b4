//! Session tokens.

use base64_simd::URL_SAFE_NO_PAD;
use recallstore_model::{Incarnation, Sequence, Token, TokenKey};

use crate::harness::{Harness, START_TIME};
use crate::mutation::{mutate_bytes, mutate_text};
use crate::run_seeds;

const KEY: TokenKey = TokenKey([7; 32]);

fn draw_token(rng: &mut fastrand::Rng) -> Token {
    let mut token = Token::default();
    token.timestamp = START_TIME;
    (0..rng.u64(..4))
        .for_each(|origin| token.record_write(Incarnation(origin), Sequence(rng.u64(..2))));
    token
}

#[test]
fn a_mutated_header_never_gives_another_token() {
    run_seeds(50_000, |rng| {
        let token = draw_token(rng);
        let header = mutate_text(rng, &token.encode(&KEY), &[",", " ", "=", "é", "AAAA"]);
        Token::decode_unverified(&header);
        if let Ok(decoded) = Token::decode(&header, &KEY) {
            assert_eq!(decoded, token, "{header}");
        }
    });
}

#[test]
fn a_replica_survives_any_signed_token() {
    run_seeds(2000, |rng| {
        let bytes = URL_SAFE_NO_PAD.decode_to_vec(draw_token(rng).encode(&KEY)).unwrap();
        let text = URL_SAFE_NO_PAD.encode_to_string(mutate_bytes(rng, &bytes, &[]));
        if let Some(token) = Token::decode_unverified(&text) {
            let token = Token::decode(&token.encode(&KEY), &KEY).unwrap();
            let harness = Harness::start();
            (0..4).for_each(|_| harness.send_request(rng, &token));
        }
    });
}
