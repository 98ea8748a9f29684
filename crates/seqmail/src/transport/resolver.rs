//! Host name resolution on other threads, because the system resolver blocks.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use mio::Waker;
use rustc_hash::FxHashSet;

/// Runs one short-lived thread for each distinct address, so a slow name delays no other.
pub struct Resolver {
    pending_addresses: FxHashSet<String>,
    sender: Sender<Resolution>,
    receiver: Receiver<Resolution>,
    waker: Arc<Waker>,
}

pub struct Resolution {
    pub address: String,
    /// At least one socket address, or an error message.
    pub result: Result<Vec<SocketAddr>, String>,
}

impl Resolver {
    pub fn new(waker: Arc<Waker>) -> Self {
        let (sender, receiver) = mpsc::channel();
        Self { pending_addresses: FxHashSet::default(), sender, receiver, waker }
    }

    /// Starts to resolve `address` (`host:port`), unless that is already in progress.
    pub fn start_lookup(&mut self, address: &str) {
        if !self.pending_addresses.insert(address.to_owned()) {
            return;
        }
        let (sender, waker) = (self.sender.clone(), self.waker.clone());
        let report = move |address: String, result: Result<_, String>| {
            let result = result.map_err(|error| format!("cannot resolve {address}: {error}"));
            // Both fail only if the transport is gone.
            let _ = sender.send(Resolution { address, result });
            let _ = waker.wake();
        };
        let run_lookup = {
            let (report, address) = (report.clone(), address.to_owned());
            move || {
                let result = resolve_address(&address);
                report(address, result);
            }
        };
        if let Err(error) = thread::Builder::new().name("seqmail-resolve".into()).spawn(run_lookup)
        {
            report(address.to_owned(), Err(error.to_string()));
        }
    }

    pub fn poll_resolution(&mut self) -> Option<Resolution> {
        let resolution = self.receiver.try_recv().ok()?;
        self.pending_addresses.remove(&resolution.address);
        Some(resolution)
    }
}

fn resolve_address(address: &str) -> Result<Vec<SocketAddr>, String> {
    let addresses: Vec<_> = address.to_socket_addrs().map_err(|error| error.to_string())?.collect();
    if addresses.is_empty() {
        return Err("the host has no address".into());
    }
    Ok(addresses)
}
