//! Random changes to valid input.

use fastrand::Rng;

const EXTREME_INTEGERS: [u64; 9] =
    [0, 1, 2, 0xffff, 0xffff_ffff, 0x7f80_0000_7fc0_0000, u64::MAX / 2, u64::MAX - 1, u64::MAX];
const MAX_VARINT: [u8; 10] = [255, 255, 255, 255, 255, 255, 255, 255, 255, 1];

pub fn draw_item<T: Copy>(rng: &mut Rng, items: &[T]) -> T {
    items[rng.usize(..items.len())]
}

/// Returns `usual`, or sometimes an extreme value.
pub fn draw_integer(rng: &mut Rng, usual: u64) -> u64 {
    if rng.u32(..12) == 0 { draw_item(rng, &EXTREME_INTEGERS) } else { usual }
}

/// Makes one to three changes. An insertion is one of `fragments`, or the largest varint.
pub fn mutate_bytes(rng: &mut Rng, bytes: &[u8], fragments: &[&str]) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for _ in 0..draw_item(rng, &[1, 1, 2, 3]) {
        let start = rng.usize(..=bytes.len());
        let range = start..bytes.len().min(start + draw_item(rng, &[1, 1, 2, 4, 8]));
        let original = &bytes[range.clone()];
        let fragment = rng.choice(fragments).map_or(&MAX_VARINT[..], |text| text.as_bytes());
        let replacement = match rng.u32(..9) {
            0 => Vec::new(),
            1 => bytes[rng.usize(..=start)..range.end].to_vec(),
            2 => fragment.to_vec(),
            3 => [fragment, original].concat(),
            4 => original.iter().map(|_| rng.u8(..8)).collect(),
            5 | 6 => original.iter().map(|byte| byte ^ 1 << rng.u8(..8)).collect(),
            _ => draw_item(rng, &EXTREME_INTEGERS).to_le_bytes()[..range.len()].to_vec(),
        };
        bytes.splice(range, replacement);
    }
    bytes
}

pub fn mutate_text(rng: &mut Rng, text: &str, fragments: &[&str]) -> String {
    String::from_utf8_lossy(&mutate_bytes(rng, text.as_bytes(), fragments)).into_owned()
}
