//! Random draws. They avoid floating-point functions, whose results differ between platforms.

use std::time::Duration;

use fastrand::Rng;

pub trait Draw {
    fn draw_percent(&mut self, percent: u32) -> bool;
    fn draw_item<T: Clone>(&mut self, items: &[T]) -> T;
    /// Each power of two between the bounds is about equally likely.
    fn draw_micros(&mut self, minimum: u64, maximum: u64) -> Duration;

    fn draw_millis(&mut self, minimum: u64, maximum: u64) -> Duration {
        self.draw_micros(1000 * minimum, 1000 * maximum)
    }
}

impl Draw for Rng {
    fn draw_percent(&mut self, percent: u32) -> bool {
        self.u32(..100) < percent
    }

    fn draw_item<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.usize(..items.len())].clone()
    }

    fn draw_micros(&mut self, minimum: u64, maximum: u64) -> Duration {
        let limit = maximum >> self.u32(..(maximum / minimum).ilog2().max(1));
        Duration::from_micros(self.u64(minimum.max(limit / 4)..=limit))
    }
}
