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
