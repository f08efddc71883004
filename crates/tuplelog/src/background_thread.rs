//! Runs the runtime of a blocking handle while no call does.
//!
//! One thread at a time waits on the sockets of a current-thread runtime. During a call that is the
//! caller. Handing the runtime over after every call would cost two wakeups per call, so the end of
//! a call signals nothing. Instead the background thread looks from time to time, and when it finds
//! no call it runs the runtime until the next call claims it. If it finds the same call twice, it
//! sleeps until that call ends, which costs one wakeup per long call.

use std::future::poll_fn;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::task::{Poll, Waker};
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{io, mem};

use tokio::runtime::Runtime;

/// The first delay before the thread looks again while there is background work. It doubles each
/// time that the thread finds a call, since a program that is mostly in calls needs no help.
const MIN_DELAY: Duration = Duration::from_millis(10);
/// An upload or a declined hint is late by at most this much.
const MAX_DELAY: Duration = Duration::from_millis(40);
/// The delay without background work. A lease renewal or a heartbeat is late by at most this much.
const IDLE_DELAY: Duration = Duration::from_millis(200);
/// How long the runtime keeps the thread that has read the rendezvous directory.
const BLOCKING_THREAD_KEEP_ALIVE: Duration = Duration::from_millis(100);
const NOT_POISONED: &str = "nothing panics while it holds the state";

#[derive(Default)]
struct State {
    is_claimed: bool,
    /// Whether the thread has found the current claim.
    is_claim_observed: bool,
    is_waiting_for_release: bool,
    has_work: bool,
    is_waiting_for_work: bool,
    /// Whether the thread must skip its next delay.
    is_work_urgent: bool,
    is_closed: bool,
    /// Present while the thread runs the runtime. Taking it makes the thread stop.
    runner: Option<Waker>,
}

#[derive(Default)]
struct Shared {
    state: Mutex<State>,
    condition: Condvar,
}

/// A runtime, and the thread that runs it between calls.
pub(crate) struct BackgroundThread {
    shared: Arc<Shared>,
    /// `None` only during the drop.
    resources: Option<(Arc<Runtime>, JoinHandle<()>)>,
}

impl BackgroundThread {
    pub fn spawn() -> io::Result<Self> {
        // The first runtime initializes globals of tokio.
        let _guard = crate::defer_fork();
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .thread_keep_alive(BLOCKING_THREAD_KEEP_ALIVE)
            .build()?;
        let (runtime, shared) = (Arc::new(runtime), Arc::<Shared>::default());
        let (thread_runtime, thread_shared) = (runtime.clone(), shared.clone());
        let thread = (thread::Builder::new().name("tuplelog".into()))
            .spawn(move || run_between_calls(&thread_runtime, &thread_shared))?;
        Ok(Self { shared, resources: Some((runtime, thread)) })
    }

    pub fn runtime(&self) -> &Runtime {
        &self.resources.as_ref().expect("only the drop takes the resources").0
    }

    /// Keeps the thread off the runtime until the claim is dropped.
    pub fn claim_runtime(&self) -> Claim<'_> {
        self.shared.stop_runner(|state| state.is_claimed = true);
        Claim(&self.shared)
    }

    /// Tells the thread whether the session has more to do between calls than to renew its lease.
    pub fn set_has_work(&self, has_work: bool) {
        let mut state = self.shared.lock_state();
        if has_work && state.is_waiting_for_work {
            self.shared.condition.notify_one();
        }
        state.has_work = has_work;
    }

    /// Makes the thread run the runtime at once, for a call that continues without its caller.
    pub fn start_urgent_work(&self) {
        let mut state = self.shared.lock_state();
        (state.has_work, state.is_work_urgent) = (true, true);
        self.shared.condition.notify_one();
    }
}

impl Drop for BackgroundThread {
    fn drop(&mut self) {
        self.shared.stop_runner(|state| state.is_closed = true);
        self.shared.condition.notify_one();
        let Some((runtime, thread)) = self.resources.take() else { return };
        // A panic in the thread has already been printed.
        let _ = thread.join();
        if let Some(runtime) = Arc::into_inner(runtime) {
            // A read of the rendezvous directory may be stuck on a shared file system.
            runtime.shutdown_background();
        }
    }
}

pub(crate) struct Claim<'a>(&'a Shared);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        let mut state = self.0.lock_state();
        (state.is_claimed, state.is_claim_observed) = (false, false);
        if mem::take(&mut state.is_waiting_for_release) {
            self.0.condition.notify_one();
        }
    }
}

impl Shared {
    fn lock_state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect(NOT_POISONED)
    }

    fn stop_runner(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.lock_state();
        change(&mut state);
        if let Some(runner) = state.runner.take() {
            drop(state);
            runner.wake();
        }
    }
}

fn run_between_calls(runtime: &Runtime, shared: &Shared) {
    let mut state = shared.lock_state();
    let mut delay = MIN_DELAY;
    while !state.is_closed {
        state.is_work_urgent = false;
        if state.is_claim_observed {
            state.is_waiting_for_release = true;
            let is_waiting = |state: &mut State| state.is_waiting_for_release;
            state = shared.condition.wait_while(state, is_waiting).expect(NOT_POISONED);
            delay = MIN_DELAY;
        } else if state.is_claimed {
            state.is_claim_observed = true;
            delay = MAX_DELAY.min(2 * delay);
        } else {
            drop(state);
            runtime.block_on(wait_for_claim(shared));
            state = shared.lock_state();
            delay = MIN_DELAY;
        }
        let had_work = state.has_work;
        let is_idle = |state: &mut State| !state.is_closed && !state.has_work;
        state.is_waiting_for_work = true;
        let wait;
        (state, wait) =
            shared.condition.wait_timeout_while(state, IDLE_DELAY, is_idle).expect(NOT_POISONED);
        state.is_waiting_for_work = false;
        if !wait.timed_out() {
            delay = if had_work { delay } else { MIN_DELAY };
            let may_wait = |state: &mut State| !state.is_closed && !state.is_work_urgent;
            (state, _) =
                shared.condition.wait_timeout_while(state, delay, may_wait).expect(NOT_POISONED);
        }
    }
}

async fn wait_for_claim(shared: &Shared) {
    let mut has_started = false;
    poll_fn(|context| {
        let mut state = shared.lock_state();
        if state.is_claimed || state.is_closed || (has_started && state.runner.is_none()) {
            return Poll::Ready(());
        }
        has_started = true;
        state.runner = Some(context.waker().clone());
        Poll::Pending
    })
    .await;
}
