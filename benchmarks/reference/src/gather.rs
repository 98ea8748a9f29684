//! Reads payloads by their location.

use seqmail_bench::mesh::workload::Workload;

use crate::frame::Frame;
use crate::routes::Location;

/// In payloads. A gather is otherwise limited by the latency of memory.
pub const PREFETCH_DISTANCE: usize = 16;

/// Finds payloads in frames, of which some can be absent.
pub struct PayloadTable<'a> {
    bodies: Vec<&'a [u8]>,
    payload_bytes: usize,
}

impl<'a> PayloadTable<'a> {
    pub fn new(workload: &Workload, frames: impl Iterator<Item = Option<&'a Frame>>) -> Self {
        let bodies = frames.map(|frame| frame.map_or(&[][..], Frame::get_body)).collect();
        Self { bodies, payload_bytes: workload.payload_bytes as usize }
    }

    #[inline(always)]
    pub fn get_payload(&self, location: Location) -> Option<&'a [u8]> {
        let offset = usize::from(location.slot) * self.payload_bytes;
        self.bodies[usize::from(location.frame)].get(offset..offset + self.payload_bytes)
    }

    #[inline(always)]
    pub fn prefetch_payload(&self, location: Option<Location>) {
        location.and_then(|location| self.get_payload(location)).into_iter().for_each(prefetch);
    }
}

#[inline(always)]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
pub fn prefetch<T: ?Sized>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    for offset in (0..size_of_val(value)).step_by(64) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        let address = std::ptr::from_ref(value).cast::<i8>().wrapping_add(offset);
        #[allow(unsafe_code)]
        // SAFETY: a prefetch is only a hint, and every x86-64 processor has SSE.
        unsafe {
            _mm_prefetch::<_MM_HINT_T0>(address)
        };
    }
}
