//! Runs a blocking call on its own stack, so that a disk call can suspend it while time passes.

use std::cell::{Cell, RefCell};
use std::ptr;
use std::time::Duration;

use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult, Yielder};

thread_local! {
    /// Belongs to the running task. It is null outside of tasks.
    static YIELDER: Cell<*const Yielder<(), Duration>> = const { Cell::new(ptr::null()) };
    static IS_DISCARDING: Cell<bool> = const { Cell::new(false) };
    /// Mapping a stack costs more than most tasks do.
    static FREE_STACKS: RefCell<Vec<DefaultStack>> = RefCell::default();
}

pub struct Task<T: 'static>(Option<Coroutine<(), Duration, T>>);

impl<T> Task<T> {
    pub fn new(call: impl FnOnce() -> T + 'static) -> Self {
        let stack = FREE_STACKS.with_borrow_mut(Vec::pop).unwrap_or_default();
        Self(Some(Coroutine::with_stack(stack, |yielder, ()| {
            YIELDER.set(yielder);
            call()
        })))
    }

    /// Runs the call until it returns, or yields the time for which it is suspended.
    pub fn resume_call(&mut self) -> CoroutineResult<Duration, T> {
        let result = self.0.as_mut().expect("set until the drop").resume(());
        YIELDER.set(ptr::null());
        result
    }
}

/// Only a crashed process drops unfinished tasks. All its disk calls fail, so they end at once.
impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        let mut coroutine = self.0.take().expect("set until the drop");
        if std::thread::panicking() {
            // After a violation the call could panic too, which would abort all other seeds.
            YIELDER.set(ptr::null());
            return std::mem::forget(coroutine);
        }
        IS_DISCARDING.set(true);
        while !coroutine.done() {
            coroutine.resume(());
        }
        IS_DISCARDING.set(false);
        YIELDER.set(ptr::null());
        FREE_STACKS.with_borrow_mut(|stacks| stacks.push(coroutine.into_stack()));
    }
}

pub fn is_discarding() -> bool {
    IS_DISCARDING.get()
}

/// Suspends the running task for `duration` of simulated time. Outside of a task it does nothing.
pub fn suspend_task(duration: Duration) {
    // SAFETY: a non-null pointer was set by the running task, whose yielder lives as long as it
    // does. `resume_call` clears the pointer when the task stops, and `drop` does after a panic.
    if let Some(yielder) = unsafe { YIELDER.get().as_ref() } {
        yielder.suspend(duration);
        YIELDER.set(yielder);
    }
}
