//! Lets a program that runs again after a failure refuse the calls that it could not repeat.

use std::sync::Arc;

use super::{Client, ClientError};

/// Checks a client's reads and requests. `launch` has one for its input hook.
pub trait CallGuard: Send + Sync {
    /// An error refuses the read.
    fn check_read(&self) -> Result<(), ClientError>;

    /// An error refuses the request.
    fn check_request(&self) -> Result<(), ClientError>;

    /// Whether a read of the current thread waits for as long as the cluster needs.
    fn disables_read_timeout(&self) -> bool {
        false
    }

    /// Must call `call` once, and may delay it or its return. It is a read, the send of a request,
    /// a wait for a message or an acknowledgement.
    fn run_call(&self, call: &mut dyn FnMut()) {
        call();
    }
}

impl Client {
    /// Passes every later read of actors, and every later request, through `guard`.
    pub fn set_guard(&mut self, guard: Arc<dyn CallGuard>) {
        self.guard = Some(guard);
    }

    pub(super) fn run_guarded<T>(&self, call: impl FnOnce() -> T) -> T {
        let Some(guard) = &self.guard else { return call() };
        let (mut call, mut result) = (Some(call), None);
        guard.run_call(&mut || result = call.take().map(|call| call()));
        result.expect("the guard runs the call once")
    }

    /// Returns a client without a guard that uses this one's connection, until this one is dropped.
    #[doc(hidden)]
    pub fn share_connection(&self) -> Self {
        Self {
            shared: self.shared.clone(),
            driver: None,
            is_owner: false,
            name: self.name.clone(),
            disabled_send_reason: self.disabled_send_reason,
            guard: None,
            step_history: Default::default(),
        }
    }
}
