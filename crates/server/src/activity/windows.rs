//! A value for each of the consecutive time windows that cover the last minute.

use std::time::Duration;

pub(super) const WINDOW_DURATION: Duration = Duration::from_secs(10);
/// Six complete windows and the current one.
const WINDOW_COUNT: usize = 7;

/// A ring of values, each with the number of its window.
#[derive(Default)]
pub(super) struct Windows<T>([(u64, T); WINDOW_COUNT]);

impl<T: Default> Windows<T> {
    pub fn get_current(&mut self, window: u64) -> &mut T {
        let slot = &mut self.0[window as usize % WINDOW_COUNT];
        if slot.0 < window {
            *slot = (window, T::default());
        }
        &mut slot.1
    }

    pub fn list_recent(&self, current_window: u64) -> impl Iterator<Item = &T> {
        let is_recent = move |window| window + WINDOW_COUNT as u64 > current_window;
        self.0.iter().filter(move |(window, _)| is_recent(*window)).map(|(_, value)| value)
    }
}
