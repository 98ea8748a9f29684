//! Socket reads and writes through io_uring. An operation owns its buffer until it completes.

use std::io;
use std::os::fd::RawFd;
use std::time::Duration;

use io_uring::types::{CancelBuilder, Fd, SubmitArgs, Timespec};
use io_uring::{IoUring, opcode, squeue};
use slab::Slab;

use super::stream::{BUFFER_BYTES, MAX_REMAINDER_BYTES};

const ENTRY_COUNT: u32 = 1024;
// Every other tag is an index into `Ring::operations`.
const READINESS_TAG: u64 = u64::MAX;
const CANCEL_TAG: u64 = u64::MAX - 1;

pub struct Ring {
    ring: IoUring,
    operations: Slab<Operation>,
    /// Last in, first out, so that the next buffer is likely to be in the cache.
    free_buffers: Vec<Box<[u8]>>,
    is_readiness_armed: bool,
    /// The epoll instance, which has the waker, the listener and the dialing sockets, has events.
    pub has_readiness: bool,
}

pub struct Operation {
    /// The connection's index. `None` once it is closed.
    pub owner: Option<usize>,
    pub buffer: Box<[u8]>,
    /// `None` for a receive, whose data starts at `MAX_REMAINDER_BYTES`.
    pub send_length: Option<usize>,
}

impl Ring {
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            ring: IoUring::builder()
                .setup_coop_taskrun()
                .setup_taskrun_flag()
                .build(ENTRY_COUNT)?,
            operations: Slab::new(),
            free_buffers: Vec::new(),
            is_readiness_armed: false,
            has_readiness: false,
        })
    }

    pub fn take_buffer(&mut self) -> Box<[u8]> {
        self.free_buffers.pop().unwrap_or_else(|| vec![0; BUFFER_BYTES].into())
    }

    pub fn release_buffer(&mut self, buffer: Box<[u8]>) {
        self.free_buffers.push(buffer);
    }

    pub fn queue_receive(&mut self, owner: usize, socket: RawFd, mut buffer: Box<[u8]>) {
        let target = &mut buffer[MAX_REMAINDER_BYTES..];
        let entry = opcode::Recv::new(Fd(socket), target.as_mut_ptr(), target.len() as u32);
        let tag =
            self.operations.insert(Operation { owner: Some(owner), buffer, send_length: None });
        self.push_entry(entry.build().user_data(tag as u64));
    }

    pub fn queue_send(&mut self, owner: usize, socket: RawFd, buffer: Box<[u8]>, length: usize) {
        let entry = opcode::Send::new(Fd(socket), buffer[..length].as_ptr(), length as u32);
        let operation = Operation { owner: Some(owner), buffer, send_length: Some(length) };
        let tag = self.operations.insert(operation);
        self.push_entry(entry.flags(libc::MSG_NOSIGNAL).build().user_data(tag as u64));
    }

    /// Call before closing the socket: queued entries name it by its descriptor.
    pub fn cancel_operations(&mut self, owner: usize) {
        let owned = self.operations.iter().filter(|(_, operation)| operation.owner == Some(owner));
        for tag in owned.map(|(tag, _)| tag).collect::<Vec<_>>() {
            self.operations[tag].owner = None;
            self.push_entry(opcode::AsyncCancel::new(tag as u64).build().user_data(CANCEL_TAG));
        }
        self.submit_entries();
    }

    /// Makes the system call only if there is something to submit or to complete.
    pub fn submit_entries(&mut self) {
        let queue = self.ring.submission();
        let is_needed = !queue.is_empty() || queue.taskrun();
        drop(queue);
        if is_needed {
            self.ring.submit().expect("the kernel accepts the submitted entries");
        }
    }

    /// Submits, then waits up to `timeout` for a completion or for an event of `epoll`.
    pub fn wait_for_completion(
        &mut self,
        epoll: RawFd,
        timeout: Option<Duration>,
    ) -> io::Result<()> {
        if self.has_readiness {
            self.submit_entries();
            return Ok(());
        }
        if !std::mem::replace(&mut self.is_readiness_armed, true) {
            let entry = opcode::PollAdd::new(Fd(epoll), libc::POLLIN as u32);
            self.push_entry(entry.build().user_data(READINESS_TAG));
        }
        if timeout == Some(Duration::ZERO) {
            self.submit_entries();
            return Ok(());
        }
        // Rounded up as epoll does, so that nearby deadlines share a wake-up.
        let milliseconds =
            timeout.map_or(u32::MAX.into(), |limit| limit.as_micros().div_ceil(1000));
        let timespec = Timespec::from(Duration::from_millis(milliseconds as u64));
        match self.ring.submitter().submit_with_args(1, &SubmitArgs::new().timespec(&timespec)) {
            Err(error) if !matches!(error.raw_os_error(), Some(libc::ETIME | libc::EINTR)) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }

    pub fn poll_completion(&mut self) -> Option<(Operation, io::Result<usize>)> {
        loop {
            let entry = self.ring.completion().next()?;
            match entry.user_data() {
                READINESS_TAG => (self.is_readiness_armed, self.has_readiness) = (false, true),
                CANCEL_TAG => {}
                tag => {
                    let result = usize::try_from(entry.result())
                        .map_err(|_| io::Error::from_raw_os_error(-entry.result()));
                    return Some((self.operations.remove(tag as usize), result));
                }
            }
        }
    }

    #[allow(unsafe_code)]
    fn push_entry(&mut self, entry: squeue::Entry) {
        // SAFETY: an entry's buffer stays in `operations` until its completion, or its
        // cancellation in `drop`.
        while unsafe { self.ring.submission().push(&entry) }.is_err() {
            self.submit_entries();
        }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        let _ = self.ring.submitter().register_sync_cancel(None, CancelBuilder::any());
        let _ = self.ring.submit();
        while self.poll_completion().is_some() {}
        // The kernel may still use the buffer of an operation that has not completed.
        self.operations.drain().for_each(std::mem::forget);
    }
}
