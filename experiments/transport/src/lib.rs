//! The production transport, compiled into the experiments.

#[path = "../../../crates/seqmail/src/cluster_file.rs"]
pub mod cluster_file;
#[path = "../../../crates/seqmail/src/transport/mod.rs"]
pub mod transport;

#[cfg(feature = "mimalloc")]
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// User and system time of the process.
pub fn get_cpu_ns() -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(libc::CLOCK_PROCESS_CPUTIME_ID, &mut time) };
    time.tv_sec as f64 * 1e9 + time.tv_nsec as f64
}
