//! The past values of a process's watermark and clock, for checks of requests that took time.

use std::time::Duration;

#[derive(Default)]
pub struct Timeline<T>(Vec<(Duration, T)>);

impl<T: PartialEq> Timeline<T> {
    pub fn record_value(&mut self, now: Duration, value: T) {
        if self.0.last().is_none_or(|(_, last)| *last != value) {
            self.0.push((now, value));
        }
    }

    /// Yields every value that was current at `start` or later.
    pub fn iter_since(&self, start: Duration) -> impl Iterator<Item = &T> + Clone {
        let index = self.0.partition_point(|(time, _)| *time < start).saturating_sub(1);
        self.0[index..].iter().map(|(_, value)| value)
    }
}
