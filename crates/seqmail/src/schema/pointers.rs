//! Finds the `Arc`s and `Rc`s that a value is, or directly wraps, by the name of its type.
//!
//! `serde` passes through references, boxes, pointers and locks without a call of the serializer,
//! which also gets no bound through which it could ask for an address.

use std::any::type_name;
use std::cell::RefCell;
use std::sync::{LazyLock, Mutex, RwLock};
use std::{ptr, rc, sync};

/// A type with a shorter name is no pointer, lock or cell, and has none as an argument.
pub(super) const MIN_NAME_LENGTH: usize = "alloc::rc::Rc<".len();

pub(super) enum Pointer {
    /// `address` is that of the allocation.
    Strong {
        name: &'static str,
        address: usize,
    },
    Weak,
}

#[derive(Clone, Copy)]
enum Wrapper {
    /// Also a `Box`.
    Reference,
    Strong,
    Weak,
    Mutex,
    RwLock,
    RefCell,
}

/// The first word of a pointer. A test checks that a wide one starts with its address.
type Address = *const ();

type Visit<'a> = dyn FnMut(Pointer) -> postcard::Result<()> + 'a;

/// The start of each wrapper's name, whose module differs between releases of Rust.
static WRAPPERS: LazyLock<[(&str, Wrapper); 8]> = LazyLock::new(|| {
    [
        (type_name::<Box<()>>(), Wrapper::Reference),
        (type_name::<sync::Arc<()>>(), Wrapper::Strong),
        (type_name::<rc::Rc<()>>(), Wrapper::Strong),
        (type_name::<sync::Weak<()>>(), Wrapper::Weak),
        (type_name::<rc::Weak<()>>(), Wrapper::Weak),
        (type_name::<Mutex<()>>(), Wrapper::Mutex),
        (type_name::<RwLock<()>>(), Wrapper::RwLock),
        (type_name::<RefCell<()>>(), Wrapper::RefCell),
    ]
    .map(|(name, wrapper)| (name.split_inclusive('<').next().unwrap_or(name), wrapper))
});

/// Calls `visit` with each pointer, from the outermost one.
#[allow(unsafe_code)]
#[inline]
pub(super) fn visit_pointers<T: ?Sized>(value: &T, visit: &mut Visit<'_>) -> postcard::Result<()> {
    // SAFETY: `value` is live, and has the type of that name.
    unsafe { visit_wrappers(type_name::<T>(), ptr::from_ref(value).cast(), visit) }
}

/// # Safety
///
/// `value` must point to a live value of the type `name`, if that leads to a pointer.
#[allow(unsafe_code)]
unsafe fn visit_wrappers(
    name: &'static str,
    value: Address,
    visit: &mut Visit<'_>,
) -> postcard::Result<()> {
    let Some((wrapper, content)) = split_wrapper(name).filter(|_| leads_to_pointer(name)) else {
        return Ok(());
    };
    // SAFETY: a content that leads to a pointer has the alignment of `Address`. It is the unsized
    // tail of a lock, a cell or an allocation, so its offset depends on nothing else. An allocation
    // starts with two counts. The guards keep other threads from replacing the content.
    unsafe {
        let mut visit_content = |content_value: &Address| {
            visit_wrappers(content, ptr::from_ref(content_value).cast(), visit)
        };
        match wrapper {
            Wrapper::Reference => visit_wrappers(content, value.cast::<Address>().read(), visit),
            Wrapper::Strong => {
                let allocation = value.cast::<*const usize>().read();
                visit(Pointer::Strong { name, address: allocation.addr() })?;
                visit_wrappers(content, allocation.wrapping_add(2).cast(), visit)
            }
            Wrapper::Weak => visit(Pointer::Weak),
            Wrapper::Mutex => {
                (*value.cast::<Mutex<Address>>()).lock().map_or(Ok(()), |it| visit_content(&it))
            }
            Wrapper::RwLock => {
                (*value.cast::<RwLock<Address>>()).read().map_or(Ok(()), |it| visit_content(&it))
            }
            Wrapper::RefCell => (*value.cast::<RefCell<Address>>())
                .try_borrow()
                .map_or(Ok(()), |it| visit_content(&it)),
        }
    }
}

fn leads_to_pointer(name: &str) -> bool {
    split_wrapper(name).is_some_and(|(wrapper, content)| {
        matches!(wrapper, Wrapper::Strong | Wrapper::Weak) || leads_to_pointer(content)
    })
}

/// Returns the outermost wrapper of the type `name`, and the name of its content.
fn split_wrapper(name: &str) -> Option<(Wrapper, &str)> {
    if let Some(content) = name.strip_prefix('&') {
        return Some((Wrapper::Reference, content.trim_start_matches("mut ")));
    }
    WRAPPERS.iter().find_map(|(prefix, wrapper)| {
        Some((*wrapper, name.strip_prefix(prefix)?.strip_suffix('>')?))
    })
}
