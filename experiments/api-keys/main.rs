//! A copy of the steps that check an API key, with three forms of the table (journal/api-keys.md).

use std::alloc::{GlobalAlloc, Layout, System};
use std::hint::black_box;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use arc_swap::ArcSwap;
use recallstore_model::KeyId;

static ALLOCATED_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods pass their arguments to the system allocator unchanged.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        ALLOCATED_BYTES.fetch_add(layout.size(), Relaxed);
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        ALLOCATED_BYTES.fetch_sub(layout.size(), Relaxed);
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

struct Key {
    hash: [u8; 32],
    prefix: String,
    next_request_at: AtomicU64,
    _other_fields: [u64; 11],
}

type State = (Arc<Key>, [u64; 12]);
type HashMap<V> =
    imbl::GenericHashMap<KeyId, V, foldhash::fast::FixedState, imbl::shared_ptr::DefaultSharedPtr>;

fn measure_table<V: From<State>, T: FromIterator<(KeyId, V)>>(
    name: &str,
    key_count: usize,
    find_state: impl Fn(&T, &KeyId) -> State,
) {
    let build_text =
        |index: usize| format!("rs_{:.57}", blake3::hash(&index.to_le_bytes()).to_hex());
    let texts: Vec<String> = (0..key_count).map(build_text).collect();
    let parse_id = |text: &str| KeyId::parse(&text[3..27]).unwrap();
    let bytes_before = ALLOCATED_BYTES.load(Relaxed);
    let table = ArcSwap::from_pointee(T::from_iter(texts.iter().map(|text| {
        let hash = blake3::hash(text.as_bytes()).into();
        let key =
            Key { hash, prefix: "team/".into(), next_request_at: 0.into(), _other_fields: [0; 11] };
        (parse_id(text), (Arc::new(key), [0; 12]).into())
    })));
    let bytes_per_key = (ALLOCATED_BYTES.load(Relaxed) - bytes_before) / key_count;
    let (root_hash, start, mut requests) =
        (blake3::hash(b"root"), Instant::now(), texts.iter().cycle());
    let time_batch = |_| {
        let batch_start = Instant::now();
        for text in requests.by_ref().take(20) {
            let hash = blake3::hash(text.as_bytes());
            black_box(start.elapsed());
            let key = find_state(&table.load(), &parse_id(text)).0;
            let now = start.elapsed().as_nanos() as u64;
            key.next_request_at.fetch_update(Relaxed, Relaxed, |due| Some(due.max(now))).unwrap();
            assert!(hash != root_hash && hash == key.hash && "team/ada".starts_with(&key.prefix));
        }
        batch_start.elapsed().as_nanos() / 20
    };
    let mut samples: Vec<u128> = (0..10_000).map(time_batch).collect();
    samples.sort_unstable();
    println!("{name}, {key_count} keys: {} ns, {bytes_per_key} B per key", samples[5000]);
}

fn main() {
    for key_count in [10, 100_000].repeat(3) {
        measure_table::<State, imbl::OrdMap<KeyId, State>>("ordered", key_count, |table, id| {
            table[id].clone()
        });
        measure_table::<State, HashMap<State>>("hash, inline", key_count, |table, id| {
            table[id].clone()
        });
        measure_table::<Arc<State>, HashMap<Arc<State>>>("hash, boxed", key_count, |table, id| {
            State::clone(&table[id])
        });
    }
}
