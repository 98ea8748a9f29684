//! Host name resolution on other threads, because the system resolver blocks.
//!
//! A lookup can take longer than any dial may, as when the first name server is down. So the process
//! remembers each answer, dials with it, and repeats the lookup in the background.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

use mio::Waker;
use rustc_hash::FxHashSet;

use crate::thread_failure::report_thread_failure;

/// A dial repeats a lookup that is older than this.
const MAX_ANSWER_AGE: Duration = Duration::from_secs(2);
/// Covers two name servers that are down, at the C library's 5 s each.
const PREFETCH_TIMEOUT: Duration = Duration::from_secs(15);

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

    /// Returns what `address` (`host:port`) last resolved to. After `None`, `poll_resolution` will
    /// report it.
    pub fn find_sockets(&mut self, address: &str) -> Option<Vec<SocketAddr>> {
        if let Ok(socket) = address.parse() {
            return Some(vec![socket]);
        }
        let answer = get_answer(address).filter(|answer| !answer.sockets.is_empty());
        if answer.as_ref().is_none_or(|answer| answer.time.elapsed() > MAX_ANSWER_AGE)
            && self.pending_addresses.insert(address.to_owned())
        {
            let (sender, waker) = (self.sender.clone(), self.waker.clone());
            start_lookup(address, move |resolution| {
                // Both fail only if the transport is gone.
                let _ = sender.send(resolution);
                let _ = waker.wake();
            });
        }
        answer.map(|answer| answer.sockets)
    }

    pub fn poll_resolution(&mut self) -> Option<Resolution> {
        let resolution = self.receiver.try_recv().ok()?;
        self.pending_addresses.remove(&resolution.address);
        Some(resolution)
    }
}

/// Looks up, all at once, the hosts that this process has not tried yet, and waits for them. A peer
/// is taken for dead long before a slow lookup ends.
pub fn prefetch_addresses(addresses: impl Iterator<Item = String>) {
    let (sender, receiver) = mpsc::channel();
    let mut hosts = BTreeSet::new();
    for address in addresses.filter(|address| address.parse::<SocketAddr>().is_err()) {
        let Some((host, _)) = split_address(&address) else { continue };
        if get_answer(&address).is_none() && hosts.insert(host.to_owned()) {
            // No later call waits for a lookup that hangs.
            record_answer(&address, Vec::new());
            let sender = sender.clone();
            start_lookup(&address, move |resolution| drop(sender.send(resolution)));
        }
    }
    drop(sender);
    let deadline = Instant::now() + PREFETCH_TIMEOUT;
    while receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).is_ok() {}
}

/// Returns what `address` last resolved to, which is nothing if no lookup has succeeded.
pub fn get_known_sockets(address: &str) -> Vec<SocketAddr> {
    match address.parse() {
        Ok(socket) => vec![socket],
        Err(_) => get_answer(address).map(|answer| answer.sockets).unwrap_or_default(),
    }
}

/// Blocks, and returns at least one socket address.
pub fn resolve_address(address: &str) -> io::Result<Vec<SocketAddr>> {
    let result = address.to_socket_addrs().map(Vec::from_iter);
    record_answer(address, result.as_ref().cloned().unwrap_or_default());
    match result? {
        sockets if sockets.is_empty() => Err(io::Error::other("the host has no address")),
        sockets => Ok(sockets),
    }
}

#[derive(Clone)]
struct Answer {
    /// From the last lookup that succeeded, so an outage of the name servers changes nothing.
    sockets: Vec<SocketAddr>,
    /// When the last lookup ended.
    time: Instant,
}

/// By host.
fn lock_answers() -> MutexGuard<'static, BTreeMap<String, Answer>> {
    static ANSWERS: Mutex<BTreeMap<String, Answer>> = Mutex::new(BTreeMap::new());
    ANSWERS.lock().unwrap_or_else(PoisonError::into_inner)
}

fn get_answer(address: &str) -> Option<Answer> {
    let (host, port) = split_address(address)?;
    let mut answer = lock_answers().get(host)?.clone();
    answer.sockets.iter_mut().for_each(|socket| socket.set_port(port));
    Some(answer)
}

pub(super) fn record_answer(address: &str, mut sockets: Vec<SocketAddr>) {
    let Some((host, _)) = split_address(address) else { return };
    let mut answers = lock_answers();
    if let Some(previous) = answers.remove(host).filter(|_| sockets.is_empty()) {
        sockets = previous.sockets;
    }
    answers.insert(host.to_owned(), Answer { sockets, time: Instant::now() });
}

fn split_address(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    Some((host, port.parse().ok()?))
}

fn start_lookup(address: &str, report: impl Fn(Resolution) + Clone + Send + 'static) {
    let finish = move |address: String, result: io::Result<_>| {
        let result = result.map_err(|error| format!("cannot resolve {address}: {error}"));
        report(Resolution { address, result });
    };
    let run_lookup = {
        let (finish, address) = (finish.clone(), address.to_owned());
        move || {
            let result = resolve_address(&address);
            finish(address, result);
        }
    };
    if let Err(error) = thread::Builder::new().name("seqmail-resolve".into()).spawn(run_lookup) {
        report_thread_failure(&error);
        finish(address.to_owned(), Err(error));
    }
}
