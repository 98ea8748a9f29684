//! The kernel cannot deliver the signal of a stack overflow on the full stack. Rust gives threads an
//! alternate one only if its own `main` has started the process, which is not so in a shared library.

#![allow(unsafe_code)]

use std::mem::{self, MaybeUninit};
use std::ptr;

/// It also holds the processor's registers, and Python's `faulthandler`. Unused pages stay unmapped.
const STACK_BYTES: usize = 64 << 10;

/// The alternate stack of the thread that has created it, which must also drop it.
pub(super) struct SignalStack(Box<[MaybeUninit<u8>]>);

impl SignalStack {
    /// Returns `None` if the thread has one already.
    pub fn install() -> Option<Self> {
        // SAFETY: the pointers are valid, and `drop` removes the stack before it frees its memory.
        unsafe {
            let mut current: libc::stack_t = mem::zeroed();
            libc::sigaltstack(ptr::null(), &mut current);
            if current.ss_flags & libc::SS_DISABLE == 0 {
                return None;
            }
            let mut stack = Self(Box::new_uninit_slice(STACK_BYTES));
            let ss_sp = stack.0.as_mut_ptr().cast();
            let description = libc::stack_t { ss_sp, ss_flags: 0, ss_size: STACK_BYTES };
            libc::sigaltstack(&description, ptr::null_mut());
            Some(stack)
        }
    }
}

impl Drop for SignalStack {
    fn drop(&mut self) {
        let disabled =
            libc::stack_t { ss_sp: ptr::null_mut(), ss_flags: libc::SS_DISABLE, ss_size: 0 };
        // SAFETY: the pointer is valid, and no signal handler runs this.
        unsafe { libc::sigaltstack(&disabled, ptr::null_mut()) };
    }
}
