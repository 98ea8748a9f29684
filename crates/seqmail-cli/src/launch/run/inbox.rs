//! The messages to the input hook: replies, and outputs to `Run::INPUT_NAME`.
//!
//! They form one numbered stream, which is stored before it is acknowledged. Every driver therefore
//! gets the same stream: its start from the files, and the rest from the cluster.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use seqmail::{Client, Received};

use crate::launch::output_log::{OutputStore, read_outputs};
use crate::launch::stalls::HookActivity;

pub struct Inbox {
    client: Arc<Client>,
    /// The acknowledged messages that have not been read again yet.
    stored_count: u64,
    stored: Box<dyn Iterator<Item = io::Result<Received>> + Send>,
    store: OutputStore,
    activity: Arc<HookActivity>,
    /// The messages that `poll_message` has moved.
    pub received_count: u64,
    pub outputs: VecDeque<Received>,
    /// By the number of their request.
    pub replies: HashMap<u64, Received>,
}

impl Inbox {
    pub fn new(client: Arc<Client>, stored_count: u64, store: OutputStore) -> Self {
        let stored = Box::new(read_outputs(store.get_directory()));
        let (activity, outputs, replies) = Default::default();
        Self { client, stored_count, stored, store, activity, received_count: 0, outputs, replies }
    }

    /// Call it before the first message.
    pub fn set_store(&mut self, store: OutputStore, activity: Arc<HookActivity>) {
        *self = Self { activity, ..Self::new(self.client.clone(), self.stored_count, store) };
    }

    /// Moves the next message to `outputs` or `replies`, and returns whether one has arrived within `timeout`.
    pub fn poll_message(&mut self, timeout: Duration) -> Result<bool> {
        let message = if self.stored_count > 0 {
            let message = self.stored.next().context("a file of stored messages is empty")??;
            self.stored_count -= 1;
            message
        } else {
            let Some(message) = self.client.receive_timeout(timeout)? else { return Ok(false) };
            self.activity
                .run_storage_call(|| self.store.add_output(&self.client, message.clone()))?;
            message
        };
        self.activity.record_progress();
        self.received_count += 1;
        match message.split_numbered_reply() {
            Some((number, reply)) => drop(self.replies.entry(number).or_insert(reply)),
            None => self.outputs.push_back(message),
        }
        Ok(true)
    }
}
