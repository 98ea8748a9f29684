//! Finds `Arc`s and `Rc`s of a state that would behave differently after a load.
//!
//! With serde's `rc` feature, which any dependency can enable, each pointer loads its own copy. That
//! shows only if the value can change through a shared reference, or if the pointer is weak.

use std::any::type_name;
use std::cell::{Cell, RefCell};
use std::marker::PhantomData;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use serde::Serialize;
use serde::de::value::Error;
use serde::ser::Error as _;

use super::value_walk::{ValueVisitor, Walk, walk_value};
use crate::CodecError;

#[derive(Default)]
struct SharingCheck {
    pointers: RefCell<FxHashSet<usize>>,
    /// The type of the enclosing pointer, if the state has had that one before.
    repeated_type: Cell<Option<&'static str>>,
    is_in_weak_pointer: Cell<bool>,
}

/// The inherent constant takes precedence over the trait's, if its bound holds.
struct SerializeProbe<T>(PhantomData<T>);

#[allow(dead_code, reason = "each configuration of serde uses one of the constants")]
trait WithoutSerialize {
    const IS_IMPLEMENTED: bool = false;
}

impl<T> WithoutSerialize for SerializeProbe<T> {}

#[allow(dead_code, reason = "each configuration of serde uses one of the constants")]
impl<T: Serialize> SerializeProbe<T> {
    const IS_IMPLEMENTED: bool = true;
}

const HAS_RC_FEATURE: bool = SerializeProbe::<Rc<u8>>::IS_IMPLEMENTED;
const POINTER_NAMES: [&str; 2] = ["alloc::sync::Arc<", "alloc::rc::Rc<"];
const WEAK_POINTER_NAMES: [&str; 2] = ["alloc::sync::Weak<", "alloc::rc::Weak<"];
const MUTABLE_NAMES: [&str; 4] = ["core::cell::", "core::sync::atomic::", "::Mutex<", "::RwLock<"];

#[inline]
pub(crate) fn check_sharing<T: Serialize>(state: &T) -> Result<(), CodecError> {
    if HAS_RC_FEATURE { walk_value(state, &SharingCheck::default()) } else { Ok(()) }
}

impl ValueVisitor for SharingCheck {
    #[inline]
    fn visit_member<T: Serialize + ?Sized>(&self, value: &T) -> Result<(), Error> {
        let (name, outer_type) =
            (type_name::<T>().trim_start_matches('&'), self.repeated_type.get());
        let is_pointer = POINTER_NAMES.iter().any(|prefix| name.starts_with(prefix));
        if is_pointer && self.is_in_weak_pointer.get() {
            return Err(Error::custom(format!(
                "the state was not saved, because a Weak pointer to its {name} would load without \
                 its value; store an index instead"
            )));
        } else if is_pointer && !self.pointers.borrow_mut().insert(read_pointer(value)) {
            self.repeated_type.set(outer_type.or(Some(name)));
        }
        if let Some(pointer_name) = self.repeated_type.get()
            && MUTABLE_NAMES.iter().any(|part| name.contains(part))
        {
            return Err(Error::custom(format!(
                "the state was not saved, because it has one {pointer_name} twice, which would load \
                 as two values that change separately; store the value once, and refer to it by an index"
            )));
        }
        let is_weak = WEAK_POINTER_NAMES.iter().any(|prefix| name.starts_with(prefix));
        if !(is_pointer || is_weak) {
            return value.serialize(Walk(self));
        }
        self.is_in_weak_pointer.set(is_weak);
        value.serialize(Walk(self))?;
        self.is_in_weak_pointer.set(false);
        self.repeated_type.set(outer_type);
        Ok(())
    }
}

/// Returns the address of the allocation. `T` is an `Arc` or an `Rc`, behind any number of references.
/// A serializer gets no bound through which it could ask for that.
#[allow(unsafe_code)]
fn read_pointer<T: ?Sized>(value: &T) -> usize {
    let name = type_name::<T>();
    let reference_count = name.len() - name.trim_start_matches('&').len();
    let mut pointer = std::ptr::from_ref(value).cast::<*const ()>();
    for _ in 0..=reference_count {
        // SAFETY: it points to a live reference, `Arc` or `Rc`. Each is one pointer, without padding.
        // If that is wide, a test checks that its address comes first.
        pointer = unsafe { pointer.read() }.cast();
    }
    pointer.addr()
}
