//! Records which actor each worker is running, in a way that outlasts the process.
//!
//! The markers are in a shared mapping of a file, which is never synced. Setting one is a store to
//! memory, and the kernel keeps it however the process ends.

mod signal_stack;
mod signals;

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU64, compiler_fence};

use memmap2::{MmapMut, MmapRaw};
use rustix::fs::{IFlags, ioctl_getflags, ioctl_setflags};
use seqmail_core::format::crash::Crash;
use seqmail_core::id::{ActorId, Incarnation, NodeId};

pub(super) use self::signals::SignalScope;
use super::scheduler::MAX_WORKER_COUNT;
use crate::data_directory::PathContext;

const FILE_NAME: &str = "turn-markers";
const FORMAT_VERSION: u64 = 1;
/// Those that no worker gets keep the crashes of earlier processes.
const MARKER_COUNT: usize = 2 * MAX_WORKER_COUNT;
const FILE_BYTES: usize = MARKER_COUNT * size_of::<Marker>();

const RUNNING_FLAG: u64 = 1 << 32;
/// The actor is only the first of several, so a signal is not counted against it.
const BATCH_FLAG: u64 = 1 << 33;
/// The turn has run long enough to meet an outside kill by chance. Only the last process's have it.
const LONG_FLAG: u64 = 1 << 34;
const SIGNAL_SHIFT: u32 = 16;

pub(super) struct TurnMarkers {
    mapping: MmapRaw,
    /// The index of each worker's marker.
    worker_indexes: Vec<usize>,
}

/// Aligned so that workers share no cache line.
#[repr(C, align(64))]
pub(super) struct Marker {
    /// Zero between turns. Otherwise the actor's group, any fatal signal, and the flags.
    state: AtomicU64,
    key: AtomicU64,
    source: AtomicU64,
    incarnation: AtomicU64,
    /// A marker of another format, code version or node is void.
    owner_checksum: AtomicU64,
}

impl TurnMarkers {
    /// Also returns the turns that earlier processes have left unfinished.
    pub fn open(
        directory: &Path,
        code_id: &str,
        node_id: NodeId,
        incarnation: Incarnation,
        machine: &str,
    ) -> io::Result<(Self, Vec<Crash>)> {
        let path = directory.join(FILE_NAME);
        // A full disk, or a file system without shared mappings, must not keep the node down.
        let mapping = map_file(&path).with_path("map", &path).or_else(|error| {
            tracing::warn!(%error, "this node cannot find a handler that crashes it");
            MmapMut::map_anon(FILE_BYTES).map(MmapRaw::from)
        })?;
        let mut this = Self { mapping, worker_indexes: Vec::new() };
        let owner = format!("{FORMAT_VERSION} {code_id} {node_id}");
        let owner_checksum = crc_fast::crc32_iscsi(owner.as_bytes()).into();
        let markers = this.get_markers();
        let read_crash = |marker: &Marker| {
            let (actor, incarnation, signal) = marker.read()?;
            let (machine, signal) = (machine.to_owned(), signals::get_name(signal).map(Into::into));
            let source = NonZeroU64::new(marker.source.load(Relaxed));
            (marker.owner_checksum.load(Relaxed) == owner_checksum).then_some(Crash {
                actor,
                source,
                node_id,
                incarnation,
                machine,
                signal,
            })
        };
        let mut crashes: Vec<_> = (markers.iter().enumerate())
            .filter_map(|(index, marker)| Some((index, read_crash(marker)?)))
            .collect();
        // A signal clears the other turns that its process was running.
        let signaled = crashes.iter().filter(|(_, crash)| crash.get_own_signal().is_some());
        let signaled: Vec<_> = signaled.map(|(_, crash)| crash.incarnation).collect();
        crashes
            .retain(|(_, crash)| crash.signal.is_some() || !signaled.contains(&crash.incarnation));
        crashes.sort_by_key(|(_, crash)| crash.get_own_signal().is_none());
        crashes.truncate(MARKER_COUNT - MAX_WORKER_COUNT);

        markers.iter().for_each(|marker| _ = marker.state.fetch_and(!LONG_FLAG, Relaxed));
        let is_free = |index: &usize| crashes.iter().all(|(other, _)| other != index);
        let free_indexes: Vec<_> = (0..MARKER_COUNT).filter(is_free).collect();
        for marker in free_indexes.iter().map(|index| &markers[*index]) {
            marker.end_turn();
            marker.incarnation.store(incarnation.0, Relaxed);
            marker.owner_checksum.store(owner_checksum, Relaxed);
        }
        this.worker_indexes = free_indexes;
        Ok((this, crashes.into_iter().map(|(_, crash)| crash).collect()))
    }

    pub fn get_worker_marker(&self, worker: usize) -> &Marker {
        &self.get_markers()[self.worker_indexes[worker]]
    }

    pub fn remove_crash(&self, crash: &Crash) {
        let is_match = |marker: &&Marker| {
            marker.read().is_some_and(|(actor, incarnation, _)| {
                (actor, incarnation) == (crash.actor, crash.incarnation)
            })
        };
        self.get_markers().iter().filter(is_match).for_each(Marker::end_turn);
    }

    /// A node that stops by itself says nothing about the handlers that are still running.
    pub fn end_all_turns(&self) {
        let markers = self.worker_indexes.iter().map(|index| &self.get_markers()[*index]);
        markers.filter(|marker| marker.read().is_some()).for_each(Marker::end_turn);
    }

    #[allow(unsafe_code)]
    fn get_markers(&self) -> &[Marker] {
        // SAFETY: the mapping is page-aligned, has `FILE_BYTES` and lives as long as `self`. Any
        // bytes are a valid `Marker`, whose atomics allow writes through other mappings.
        unsafe { std::slice::from_raw_parts(self.mapping.as_ptr().cast(), MARKER_COUNT) }
    }
}

/// For a supervisor whose node in `data_directory` was killed with SIGKILL, and not for its memory.
/// Call it before the restart.
#[doc(hidden)]
pub fn record_outside_kill(data_directory: &Path) -> io::Result<()> {
    let path = data_directory.join(FILE_NAME);
    if !path.try_exists()? {
        return Ok(());
    }
    let markers = TurnMarkers { mapping: map_file(&path)?, worker_indexes: Vec::new() };
    for marker in markers.get_markers() {
        if marker.state.load(Relaxed) & LONG_FLAG != 0 {
            marker.state.fetch_or((libc::SIGKILL as u64) << SIGNAL_SHIFT, Relaxed);
        }
    }
    Ok(())
}

impl Marker {
    #[inline]
    pub fn begin_turn(&self, actor: ActorId, source: Option<NonZeroU64>) {
        self.write(actor, source, RUNNING_FLAG);
    }

    #[inline]
    pub fn begin_batch(&self, first_actor: ActorId) {
        self.write(first_actor, None, RUNNING_FLAG | BATCH_FLAG);
    }

    #[inline]
    fn write(&self, actor: ActorId, source: Option<NonZeroU64>, flags: u64) {
        self.source.store(source.map_or(0, NonZeroU64::get), Relaxed);
        self.key.store(actor.key, Relaxed);
        self.state.store(flags | u64::from(actor.group), Relaxed);
        // The process can end at any instruction of the handler.
        compiler_fence(SeqCst);
    }

    #[inline]
    pub fn end_turn(&self) {
        self.state.store(0, Relaxed);
    }

    /// Any thread may call it.
    pub fn mark_long(&self) {
        // A turn that has just raised a signal keeps it.
        let is_running = |state| state & RUNNING_FLAG != 0 && (state >> SIGNAL_SHIFT) as u8 == 0;
        let mark = |state| is_running(state).then_some(state | LONG_FLAG);
        let _ = self.state.fetch_update(Relaxed, Relaxed, mark);
    }

    pub fn get_actor(&self) -> Option<ActorId> {
        self.read().map(|(actor, ..)| actor)
    }

    /// Returns the running actor, if there is one, and whether it is the first of a batch.
    fn record_signal(&self, signal: u8) -> Option<(ActorId, bool)> {
        let (actor, ..) = self.read()?;
        let is_batch = self.state.load(Relaxed) & BATCH_FLAG != 0;
        if !is_batch {
            let state = RUNNING_FLAG | u64::from(signal) << SIGNAL_SHIFT | u64::from(actor.group);
            self.state.store(state, Relaxed);
        }
        Some((actor, is_batch))
    }

    fn read(&self) -> Option<(ActorId, Incarnation, u8)> {
        let state = self.state.load(Relaxed);
        (state & RUNNING_FLAG != 0).then(|| {
            let actor = ActorId { group: state as u16, key: self.key.load(Relaxed) };
            (actor, Incarnation(self.incarnation.load(Relaxed)), (state >> SIGNAL_SHIFT) as u8)
        })
    }
}

/// Writes real zeros, because a store to a hole of a full disk raises SIGBUS.
fn map_file(path: &Path) -> io::Result<MmapRaw> {
    let mut file = File::options().read(true).append(true).create(true).open(path)?;
    // So does any store on a full Btrfs, unless the file is overwritten in place. Others refuse the flag.
    let _ = ioctl_getflags(&file).and_then(|flags| ioctl_setflags(&file, flags | IFlags::NOCOW));
    let missing_bytes = (FILE_BYTES as u64).saturating_sub(file.metadata()?.len());
    io::copy(&mut io::Read::take(io::repeat(0), missing_bytes), &mut file)?;
    MmapRaw::map_raw(&file)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn open_markers(directory: &Path, code_id: &str, number: u64) -> (TurnMarkers, Vec<Crash>) {
        TurnMarkers::open(directory, code_id, NodeId(1), Incarnation(number), "host").unwrap()
    }

    fn list_keys(crashes: &[Crash]) -> Vec<(u64, u64)> {
        crashes.iter().map(|crash| (crash.actor.key, crash.incarnation.0)).collect()
    }

    #[test]
    fn unfinished_turns_last_until_they_are_removed_or_the_code_changes() {
        let directory = tempfile::tempdir().unwrap();
        let open = |code_id, number| open_markers(directory.path(), code_id, number);
        let begin_turns = |markers: &TurnMarkers| {
            for key in 0..2 {
                markers
                    .get_worker_marker(key)
                    .begin_turn(ActorId { group: 1, key: key as u64 }, None);
            }
        };
        begin_turns(&open("a", 1).0);
        let (markers, crashes) = open("a", 2);
        assert_eq!(list_keys(&crashes), [(0, 1), (1, 1)]);
        markers.remove_crash(&crashes[0]);
        begin_turns(&markers);
        markers.get_worker_marker(0).record_signal(libc::SIGSEGV as u8);

        let (markers, crashes) = open("a", 3);
        assert_eq!(list_keys(&crashes), [(0, 2), (1, 1)]);
        assert_eq!(crashes[0].signal.as_deref(), Some("SIGSEGV"));
        begin_turns(&markers);
        markers.end_all_turns();
        assert_eq!(open("a", 4).1, crashes);
        assert_eq!(open("b", 5).1, []);
    }

    #[test]
    fn outside_kill_excuses_only_the_long_turns_of_the_last_process() {
        let directory = tempfile::tempdir().unwrap();
        for (number, keys) in [(1, 0..1), (2, 1..3)] {
            let markers = open_markers(directory.path(), "a", number).0;
            for key in keys.clone() {
                markers.get_worker_marker(key as usize).begin_turn(ActorId { group: 1, key }, None);
            }
            markers.get_worker_marker(keys.start as usize).mark_long();
        }
        record_outside_kill(directory.path()).unwrap();
        let crashes = open_markers(directory.path(), "a", 3).1;
        let excuses = crashes.iter().map(|crash| (crash.actor.key, crash.is_outside_kill()));
        assert_eq!(Vec::from_iter(excuses), [(0, false), (1, true), (2, false)]);
    }

    /// Only a `TMPDIR` on Btrfs has the flag.
    #[test]
    fn file_is_overwritten_in_place_where_that_is_optional() {
        let directory = tempfile::tempdir().unwrap();
        let has_flag = |file| ioctl_getflags(file).is_ok_and(|flags| flags.contains(IFlags::NOCOW));
        let probe = tempfile::tempfile_in(&directory).unwrap();
        let _ = ioctl_setflags(&probe, IFlags::NOCOW);
        open_markers(directory.path(), "a", 1);
        assert_eq!(
            has_flag(File::open(directory.path().join(FILE_NAME)).unwrap()),
            has_flag(probe)
        );
    }

    #[test]
    fn damaged_file_gives_no_crash() {
        let directory = tempfile::tempdir().unwrap();
        for length in [0, 100, FILE_BYTES, FILE_BYTES + 100] {
            std::fs::write(directory.path().join(FILE_NAME), vec![0xff; length]).unwrap();
            assert_eq!(open_markers(directory.path(), "a", 1).1, []);
        }
    }
}
