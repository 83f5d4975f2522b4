use fastrand::Rng;
use recallstore_vector::embed_text;
use xxhash_rust::xxh3::xxh3_64;

use crate::generators::to_le_bytes;
use crate::score::compute_score;

/// A query, a text that shares a word with it, and one that does not.
const EXAMPLES: [[&str; 3]; 9] = [
    ["window seats", "She prefers a window seat", "Allergic to peanuts"],
    ["кофе", "Он любит чёрный кофе", "Живёт в Берлине"],
    ["咖啡", "他喜欢喝咖啡", "她住在北京"],
    ["コーヒー", "毎朝コーヒーを飲む", "東京に住んでいる"],
    ["커피", "나는 커피를 좋아한다", "서울에 산다"],
    ["กาแฟ", "ฉันชอบกาแฟมาก", "เขาอยู่เชียงใหม่"],
    ["قهوة", "يحب القهوة السوداء", "يسكن في عمان"],
    ["दिल्ली", "वह दिल्ली में रहता है", "उसे चाय पसंद है"],
    ["🍕", "likes🍕", "likes🍣"],
];

#[test]
fn shared_words_raise_the_score_in_any_script() {
    for texts in EXAMPLES {
        let [query, related, unrelated] = texts.map(|text| embed_text(text, 384));
        let difference = compute_score(&query, &related) - compute_score(&query, &unrelated);
        assert!(difference > 0.1, "difference {difference} for {texts:?}");
    }
}

#[test]
fn case_and_punctuation_are_ignored() {
    for (left, right) in
        [("Hello,  WORLD!", "hello world"), ("Straße", "STRASSE"), ("İzmir", "izmir")]
    {
        assert_eq!(embed_text(left, 64), embed_text(right, 64), "{left}");
    }
    for character in ('\0'..='\u{1ffff}').filter(|character| character.is_alphabetic()) {
        let text = format!("a{character}");
        for variant in [text.to_lowercase(), text.to_uppercase()] {
            assert_eq!(embed_text(&variant, 16), embed_text(&text, 16), "{text:?}");
        }
    }
}

#[test]
fn every_text_has_a_unit_vector() {
    let mut rng = Rng::with_seed(1);
    let random_texts =
        (0..500).map(|index| (0..index % 9).map(|_| rng.char(..'\u{4000}')).collect());
    for text in random_texts.chain(["?! …".to_owned(), "a".repeat(100_000)]) {
        for dimension in [1, 2, 384, 4096] {
            let squared_norm: f32 = embed_text(&text, dimension).iter().map(|x| x * x).sum();
            assert!((squared_norm - 1.0).abs() < 1e-5, "{text:?}, dimension {dimension}");
        }
    }
}

#[test]
fn embeddings_match_golden_vectors() {
    assert_eq!(embed_text("", 3), [1.0, 0.0, 0.0]);
    let hashes = EXAMPLES.map(|texts| xxh3_64(&to_le_bytes(&embed_text(&texts.join(", "), 384))));
    assert_eq!(
        hashes,
        [
            5626544698882633935,
            15106938733833458562,
            12654469402885740575,
            18278085614137433521,
            15574122636537356939,
            15362109245852585309,
            5701019938021703744,
            9087921578866907628,
            4574650100685422294
        ]
    );
}
