//! Identifies the machine stack of a call from Rust.

/// Returns a digest of the current thread's return addresses, which is equal in each process of one
/// executable, or `None` if the stack cannot be walked to its end.
#[cfg(target_env = "gnu")]
pub fn compute_stack_digest() -> Option<u64> {
    const MAX_FRAME_COUNT: usize = 256;
    /// Code beyond this distance is the C library's, which is loaded at a random offset.
    const MAX_CODE_DISTANCE: usize = 1 << 31;

    let mut addresses = [std::ptr::null_mut(); MAX_FRAME_COUNT];
    // SAFETY: The call writes at most `MAX_FRAME_COUNT` addresses.
    #[allow(unsafe_code)]
    let frame_count =
        unsafe { nix::libc::backtrace(addresses.as_mut_ptr(), MAX_FRAME_COUNT as _) } as usize;
    let base_address = compute_stack_digest as *const () as usize;
    let offsets: Vec<_> = (addresses[..frame_count].iter())
        .filter(|address| address.addr().abs_diff(base_address) < MAX_CODE_DISTANCE)
        .map(|address| address.addr().wrapping_sub(base_address).to_le_bytes())
        .collect();
    // Every thread starts in the C library.
    let is_complete = offsets.len() < frame_count && frame_count < MAX_FRAME_COUNT;
    is_complete.then(|| crate::launch::input_log::compute_digest(offsets.as_flattened()))
}

#[cfg(not(target_env = "gnu"))]
pub fn compute_stack_digest() -> Option<u64> {
    None
}
