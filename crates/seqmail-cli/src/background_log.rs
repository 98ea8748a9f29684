//! A log whose writers keep running while its file hangs, is full or returns errors.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Write};
use std::sync::{Arc, Condvar, LazyLock, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};
use std::{mem, thread};

/// A bounded queue, and a thread that writes it for the life of the process. Clones share it.
#[derive(Clone)]
pub struct BackgroundLog(Arc<(Mutex<State>, Condvar)>);

impl BackgroundLog {
    /// Calls `open` for the first write, and again after each error.
    pub fn start<W: Write>(
        open: impl FnMut() -> io::Result<W> + Send + 'static,
    ) -> io::Result<Self> {
        let state =
            State { queue: VecDeque::new(), dropped_bytes: 0, progress_time: Instant::now() };
        let log = Self(Arc::new((Mutex::new(state), Condvar::new())));
        let writer = log.clone();
        thread::Builder::new()
            .name("seqmail-log".to_owned())
            .spawn(move || writer.write_queue(open))?;
        Ok(log)
    }

    /// With a full queue, waits as long as the file makes progress, and otherwise drops `bytes`.
    pub fn push_bytes(&self, bytes: &[u8]) {
        self.push_bytes_with_timeout(bytes, STALL_TIMEOUT);
    }

    /// Drops `bytes` if the queue is full and the file has made no progress for `stall_timeout`.
    pub fn push_bytes_with_timeout(&self, bytes: &[u8], stall_timeout: Duration) {
        let has_room = |state: &State| state.queue.len() < MAX_QUEUE_BYTES;
        let mut state = self.wait_until(stall_timeout, has_room);
        if state.queue.is_empty() {
            state.progress_time = Instant::now();
        }
        match has_room(&state) {
            true => state.queue.extend(bytes),
            false => state.dropped_bytes += bytes.len(),
        }
        self.0.1.notify_all();
    }

    /// Returns once the queue is written, or the file has made no progress for `STALL_TIMEOUT`.
    pub fn wait_until_written(&self) {
        drop(self.wait_until(STALL_TIMEOUT, |state| state.queue.is_empty()));
    }

    /// Returns when the file last made progress, or `None` if the queue is written.
    pub fn get_progress_time(&self) -> Option<Instant> {
        let state = self.lock();
        (!state.queue.is_empty()).then_some(state.progress_time)
    }

    fn wait_until(
        &self,
        timeout: Duration,
        is_done: impl Fn(&State) -> bool,
    ) -> MutexGuard<'_, State> {
        let mut state = self.lock();
        while !is_done(&state)
            && let Some(remaining) = timeout.checked_sub(state.progress_time.elapsed())
        {
            state =
                self.0.1.wait_timeout(state, remaining).unwrap_or_else(PoisonError::into_inner).0;
        }
        state
    }

    fn write_queue<W: Write>(&self, mut open: impl FnMut() -> io::Result<W>) {
        let mut file = None;
        loop {
            let state = self.0.1.wait_while(self.lock(), |state| state.queue.is_empty());
            let state = state.unwrap_or_else(PoisonError::into_inner);
            let (front, _) = state.queue.as_slices();
            let chunk = front[..front.len().min(MAX_WRITE_BYTES)].to_vec();
            drop(state);
            let write = |mut file: W| file.write(&chunk).map(|count| (file, count));
            match file.take().map_or_else(&mut open, Ok).and_then(write) {
                Ok((open_file, count @ 1..)) => {
                    file = Some(open_file);
                    self.remove_bytes(count);
                }
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                // The reader, such as `head`, has closed the pipe.
                Err(error) if error.kind() == ErrorKind::BrokenPipe => {
                    self.remove_bytes(chunk.len())
                }
                _ => thread::sleep(RETRY_DELAY),
            }
        }
    }

    fn remove_bytes(&self, count: usize) {
        let mut state = self.lock();
        state.queue.drain(..count);
        state.progress_time = Instant::now();
        if let count @ 1.. = mem::take(&mut state.dropped_bytes) {
            let note =
                format!("\n[{count} bytes were dropped while the log could not be written]\n");
            state.queue.extend(note.as_bytes());
        }
        self.0.1.notify_all();
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.0.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// Standard error may be a file on shared storage, as under Slurm.
pub fn get_standard_error() -> &'static BackgroundLog {
    static LOG: LazyLock<BackgroundLog> = LazyLock::new(|| {
        BackgroundLog::start(|| Ok(io::stderr())).expect("a new process can start a thread")
    });
    &LOG
}

/// For log lines. A line that finds the queue empty waits briefly, so that a crash does not lose it.
impl Write for BackgroundLog {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let was_empty = self.lock().queue.is_empty();
        self.push_bytes(bytes);
        drop(self.wait_until(LINE_TIMEOUT, |state| !was_empty || state.queue.is_empty()));
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

const MAX_QUEUE_BYTES: usize = 8 << 20;
const MAX_WRITE_BYTES: usize = 64 << 10;
const STALL_TIMEOUT: Duration = Duration::from_millis(500);
const LINE_TIMEOUT: Duration = Duration::from_millis(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);

struct State {
    /// Includes what is being written.
    queue: VecDeque<u8>,
    dropped_bytes: usize,
    /// When the file last took bytes, or the queue stopped being empty.
    progress_time: Instant,
}

#[cfg(test)]
mod tests {
    use std::fs::{self, File};

    use seqmail::testing::wait_until;

    use super::*;

    #[test]
    fn outage_keeps_the_start_of_the_output_and_counts_the_rest() {
        let directory = tempfile::tempdir().unwrap();
        let (parent, path) = (directory.path().join("logs"), directory.path().join("logs/log"));
        let log_path = path.clone();
        let log = BackgroundLog::start(move || File::create(&log_path)).unwrap();
        let expected = "x".repeat(MAX_QUEUE_BYTES);
        for text in [&expected, "lost", "too"] {
            log.push_bytes(text.as_bytes());
        }
        log.wait_until_written();
        fs::create_dir(parent).unwrap();
        let expected = expected + "\n[7 bytes were dropped while the log could not be written]\n";
        wait_until("the log is written", || {
            (fs::read_to_string(&path).ok()? == expected).then_some(())
        });
    }
}
