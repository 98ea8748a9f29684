//! The global allocator.

/// It keeps the heap in huge pages and reuses large buffers. An application with its own global
/// allocator turns off this crate's default features.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PURGE_DELAY_MS: std::ffi::c_long = 10_000;

/// Keeps freed memory for longer than mimalloc's 1 s, because each burst of traffic would otherwise
/// fault it in again.
pub(crate) fn configure_allocator() {
    if std::env::var_os("MIMALLOC_PURGE_DELAY").is_none() {
        mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    }
}

#[cfg(test)]
mod tests {
    use std::hint::black_box;
    use std::process::Command;
    use std::{env, fs, thread};

    fn measure_resident_mib() -> u64 {
        let status = fs::read_to_string("/proc/self/status").unwrap();
        let field = status.lines().find_map(|line| line.strip_prefix("RssAnon:")).unwrap();
        field.trim_end_matches("kB").trim().parse::<u64>().unwrap() >> 10
    }

    #[test]
    fn purge_returns_the_memory_of_a_backlog() {
        const CHILD_VARIABLE: &str = "SEQMAIL_TEST_PURGE_CHILD";
        // Resident memory is measured in a process that runs no other test.
        if env::var_os(CHILD_VARIABLE).is_none() {
            let mut command = Command::new(env::current_exe().unwrap());
            command.args(["--exact", thread::current().name().unwrap()]);
            command.env(CHILD_VARIABLE, "1").env("MIMALLOC_PURGE_DELAY", "0");
            let output = String::from_utf8(command.output().unwrap().stdout).unwrap();
            return assert!(output.contains("ok. 1 passed"), "{output}");
        }
        super::configure_allocator();
        let initial_mib = measure_resident_mib();
        let backlog = black_box(vec![vec![1_u8; 8 << 20]; 16]);
        let peak_mib = measure_resident_mib();
        assert!(peak_mib > initial_mib + 100, "grew only from {initial_mib} to {peak_mib} MiB");
        drop(backlog);
        let final_mib = measure_resident_mib();
        assert!(final_mib < initial_mib + 16, "grew from {initial_mib} to {final_mib} MiB");
    }
}
