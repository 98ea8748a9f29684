//! Lets a program that runs again after a failure refuse the calls that it could not repeat.

use std::sync::Arc;

use super::{Client, ClientError};

/// Checks a client's reads and requests. `launch` has one for its input hook.
pub trait CallGuard: Send + Sync {
    /// An error refuses the read.
    fn check_read(&self) -> Result<(), ClientError>;

    /// An error refuses the request.
    fn check_request(&self) -> Result<(), ClientError>;
}

impl Client {
    /// Passes every later read of actors, and every later request, through `guard`.
    pub fn set_guard(&mut self, guard: Arc<dyn CallGuard>) {
        self.guard = Some(guard);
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
