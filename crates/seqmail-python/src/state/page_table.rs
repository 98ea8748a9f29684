//! Asks Linux which pages have been written, through `userfaultfd` and `PAGEMAP_SCAN`.
//!
//! The kernel resolves the write faults itself, also those of system calls, so the application
//! notices nothing. It needs Linux 6.7, and a sandbox that permits `userfaultfd`.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use linux_raw_sys::general::{
    PAGE_IS_FILE, PAGE_IS_PRESENT, PAGE_IS_WRITTEN, PM_SCAN_CHECK_WPASYNC, PM_SCAN_WP_MATCHING,
    PROCFS_IOCTL_MAGIC, UFFD_API, UFFD_FEATURE_WP_ASYNC, UFFD_FEATURE_WP_UNPOPULATED,
    UFFD_USER_MODE_ONLY, UFFDIO_REGISTER_MODE_WP, page_region, pm_scan_arg, uffdio_api,
    uffdio_range, uffdio_register,
};
use linux_raw_sys::ioctl::{UFFDIO_API, UFFDIO_REGISTER, UFFDIO_UNREGISTER};

const PAGEMAP_SCAN: u32 = libc::_IOWR::<pm_scan_arg>(PROCFS_IOCTL_MAGIC as u32, 16) as u32;

/// That of the process that opened it, also in a forked child.
pub struct PageTable {
    fault_descriptor: OwnedFd,
    page_map: File,
}

impl PageTable {
    pub fn open() -> io::Result<Self> {
        let flags = libc::O_CLOEXEC as u32 | UFFD_USER_MODE_ONLY;
        // SAFETY: the call takes no pointer.
        let fault_descriptor = match unsafe { libc::syscall(libc::SYS_userfaultfd, flags) } {
            -1 => return Err(io::Error::last_os_error()),
            // SAFETY: nothing else owns the new descriptor.
            descriptor => unsafe { OwnedFd::from_raw_fd(descriptor as i32) },
        };
        let features = (UFFD_FEATURE_WP_ASYNC | UFFD_FEATURE_WP_UNPOPULATED).into();
        let mut request = uffdio_api { api: UFFD_API.into(), features, ioctls: 0 };
        call_ioctl(&fault_descriptor, UFFDIO_API, &mut request)?;
        Ok(Self { fault_descriptor, page_map: File::open("/proc/self/pagemap")? })
    }

    /// Fails for a file's or shared memory, which other processes write through their own tables.
    /// The pages must have been read, or else their kind is not known.
    pub fn register_pages(&self, pages: &Range<usize>) -> io::Result<()> {
        if !self.scan_pages(pages, 0, PAGE_IS_FILE)?.is_empty() {
            return Err(io::ErrorKind::Unsupported.into());
        }
        let (range, mode) = (convert_range(pages), UFFDIO_REGISTER_MODE_WP.into());
        let mut request = uffdio_register { range, mode, ioctls: 0 };
        call_ioctl(&self.fault_descriptor, UFFDIO_REGISTER, &mut request).map(drop)
    }

    /// It merges the memory mappings again. They may be gone, so an error means nothing.
    pub fn unregister_pages(&self, pages: &Range<usize>) {
        let _ = call_ioctl(&self.fault_descriptor, UFFDIO_UNREGISTER, &mut convert_range(pages));
    }

    /// Returns the ranges that may have changed since the last call, and protects them again.
    /// Fails if `pages` have been mapped anew since `register_pages`.
    pub fn take_written_ranges(&self, pages: &Range<usize>) -> io::Result<Vec<Range<usize>>> {
        let flags = PM_SCAN_WP_MATCHING | PM_SCAN_CHECK_WPASYNC;
        self.scan_pages(pages, flags, PAGE_IS_WRITTEN)
    }

    /// Also returns the absent pages: an allocator may have discarded their content.
    fn scan_pages(
        &self,
        pages: &Range<usize>,
        flags: u32,
        category: u32,
    ) -> io::Result<Vec<Range<usize>>> {
        let mut regions = [page_region { start: 0, end: 0, categories: 0 }; 16];
        let mut request = pm_scan_arg {
            size: size_of::<pm_scan_arg>() as u64,
            flags: flags.into(),
            start: pages.start as u64,
            end: pages.end as u64,
            walk_end: 0,
            vec: 0,
            vec_len: regions.len() as u64,
            max_pages: 0,
            category_inverted: PAGE_IS_PRESENT.into(),
            category_mask: 0,
            category_anyof_mask: (category | PAGE_IS_PRESENT).into(),
            return_mask: category.into(),
        };
        let mut ranges = Vec::new();
        while request.start < request.end {
            request.vec = regions.as_mut_ptr().expose_provenance() as u64;
            let region_count = call_ioctl(&self.page_map, PAGEMAP_SCAN, &mut request)?;
            let found = &regions[..region_count];
            ranges.extend(found.iter().map(|region| region.start as usize..region.end as usize));
            request.start = request.walk_end;
        }
        Ok(ranges)
    }
}

fn convert_range(pages: &Range<usize>) -> uffdio_range {
    uffdio_range { start: pages.start as u64, len: pages.len() as u64 }
}

fn call_ioctl<T>(descriptor: &impl AsRawFd, code: u32, request: &mut T) -> io::Result<usize> {
    // SAFETY: each caller passes the structure of `code`, and any buffer in it is live.
    let result = unsafe { libc::ioctl(descriptor.as_raw_fd(), code as _, &raw mut *request) };
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}
