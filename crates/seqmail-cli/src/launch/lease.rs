//! Which host runs the driver.
//!
//! A host claims a numbered term by publishing its file, and then renews a heartbeat. The lease is
//! only for progress: if two drivers overlap, the cluster fences the older one's clients.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use super::records::LaunchDirectory;
use super::shared_file::{create_directory, list_numbers, publish_text, read_text};

/// The files of a launch's terms.
pub struct Terms(PathBuf);

/// Who claimed a term and how it failed, with the files that say so.
pub struct TermRecord {
    pub host: String,
    pub host_path: PathBuf,
    pub error: Option<(PathBuf, String)>,
}

/// One host's view of the lease. It compares no clocks of different hosts.
pub struct Lease {
    pub terms: Terms,
    host: String,
    timeout: Duration,
    /// The latest term and its heartbeat, and when they last changed.
    observed: (u32, Option<String>),
    change_time: Instant,
    renewal_time: Instant,
    heartbeat_count: u64,
}

impl Terms {
    pub fn open(launch: &LaunchDirectory) -> Result<Self> {
        let path = launch.get_path().join(DIRECTORY_NAME);
        create_directory(&path).map(|()| Self(path))
    }

    /// Returns every term of `launch`, oldest first. It creates no file, so any reader may call it.
    pub fn list_records(launch: &LaunchDirectory) -> Result<Vec<TermRecord>> {
        let terms = Self(launch.get_path().join(DIRECTORY_NAME));
        let read_term = |term| {
            let [host_path, error_path] = ["host", "error"].map(|name| terms.get_path(term, name));
            let error = read_text(&error_path)?.map(|error| (error_path, error));
            Ok(read_text(&host_path)?.map(|host| TermRecord { host, host_path, error }))
        };
        (1..).map_while(|term| read_term(term).transpose()).collect()
    }

    /// Returns 0 before the first claim.
    pub fn read_latest(&self) -> Result<u32> {
        Ok(list_numbers(&self.0, "", ".host")?.pop_last().unwrap_or_default())
    }

    /// Ends the term. The first message counts. A driver that was replaced fails because it is
    /// fenced, which does not count.
    pub fn record_failure(&self, term: u32, message: &str) -> Result<()> {
        if self.read_latest()? == term {
            publish_text(&self.get_path(term, "error"), message)?;
        }
        Ok(())
    }

    /// Tells the launcher why the term's driver has exited. Even a full disk may take the empty file.
    pub fn record_outage(&self, term: u32, message: &str) {
        let _ = fs::write(self.get_path(term, "outage"), message);
    }

    pub fn read_outage(&self, term: u32) -> Result<Option<String>> {
        read_text(&self.get_path(term, "outage"))
    }

    /// Returns for how long the drivers up to `term` have been ending with storage errors. The time
    /// in which one worked counts little, so separate short outages do not add up.
    pub fn measure_outage(&self, term: u32) -> Duration {
        let get_time = |term| fs::metadata(self.get_path(term, "outage")).ok()?.modified().ok();
        let times: Vec<_> = (1..=term).rev().map_while(get_time).collect();
        (times.windows(2).map(|pair| pair[0].duration_since(pair[1]).unwrap_or_default()))
            .take_while(|interval| *interval < MIN_RECOVERED_INTERVAL)
            .map(|interval| interval.min(MAX_COUNTED_INTERVAL))
            .sum()
    }

    /// Returns the messages, oldest first.
    pub fn read_failures(&self) -> Result<Vec<String>> {
        let terms = list_numbers(&self.0, "", ".error")?.into_iter();
        terms.filter_map(|term| read_text(&self.get_path(term, "error")).transpose()).collect()
    }

    fn get_path(&self, term: u32, extension: &str) -> PathBuf {
        self.0.join(format!("{term}.{extension}"))
    }
}

impl Lease {
    pub fn new(terms: Terms, host: String, timeout: Duration) -> Self {
        let change_time = Instant::now();
        Self {
            terms,
            host,
            timeout,
            observed: (0, None),
            change_time,
            renewal_time: change_time,
            heartbeat_count: 0,
        }
    }

    /// Returns the next term, if the latest one has ended or expired. This host must run no driver.
    pub fn find_vacant_term(&mut self) -> Result<Option<u32>> {
        let term = self.terms.read_latest()?;
        let read = |extension| read_text(&self.terms.get_path(term, extension));
        let observed = (term, read("heartbeat")?);
        let is_own = read("host")?.as_ref() == Some(&self.host);
        let has_failed = read("error")?.is_some();
        if observed != self.observed {
            (self.observed, self.change_time) = (observed, Instant::now());
        }
        let delay = match (is_own, has_failed) {
            // The cause may be this host, so the others get the first chance.
            (true, true) => self.timeout.min(RETRY_DELAY),
            (false, false) if term > 0 => self.timeout,
            _ => Duration::ZERO,
        };
        Ok((self.change_time.elapsed() >= delay).then_some(term + 1))
    }

    /// The holder could not renew the lease either, so that `duration` does not count as its silence.
    pub fn discount_outage(&mut self, duration: Duration) {
        self.change_time += duration.min(self.change_time.elapsed());
    }

    pub fn claim(&self, term: u32) -> Result<bool> {
        publish_text(&self.terms.get_path(term, "host"), &self.host)
    }

    /// Returns false if another host has claimed a later term.
    pub fn renew(&mut self, term: u32) -> Result<bool> {
        if self.renewal_time.elapsed() >= (self.timeout / 10).min(MAX_HEARTBEAT_INTERVAL) {
            self.renewal_time = Instant::now();
            self.heartbeat_count += 1;
            // Any change counts, so the write need not be atomic or durable.
            let path = self.terms.get_path(term, "heartbeat");
            fs::write(&path, self.heartbeat_count.to_string())
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(self.terms.read_latest()? == term)
    }
}

const DIRECTORY_NAME: &str = "drivers";
const RETRY_DELAY: Duration = Duration::from_millis(500);
const MAX_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Between two storage errors. It is twice the longest delay before a driver's restart.
const MAX_COUNTED_INTERVAL: Duration = Duration::from_secs(60);
const MIN_RECOVERED_INTERVAL: Duration = Duration::from_secs(3600);

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;

    #[test]
    fn only_consecutive_storage_errors_add_up() {
        let directory = tempfile::tempdir().unwrap();
        let terms = Terms(directory.path().into());
        // Term 6 has ended in another way.
        let rows =
            [(1, 0, 0), (2, 30, 30), (3, 1000, 90), (4, 9000, 0), (5, 9010, 10), (7, 9020, 0)];
        for (term, end_seconds, expected_seconds) in rows {
            let file = fs::File::create(terms.get_path(term, "outage")).unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(end_seconds)).unwrap();
            assert_eq!(terms.measure_outage(term), Duration::from_secs(expected_seconds));
        }
    }
}
