//! Finds `Arc`s and `Rc`s of a state that would behave differently after a load.
//!
//! With serde's `rc` feature, which any dependency can enable, each pointer loads its own copy. That
//! shows only if the value can change through a shared reference, or if the pointer is weak.

use std::any::type_name;
use std::marker::PhantomData;
use std::rc::Rc;

use rustc_hash::FxHashSet;
use seqmail_core::format::{ValueSink, ValueWriter};
use serde::Serialize;

use super::pointers::{MIN_NAME_LENGTH, Pointer, visit_pointers};
use super::value_walk::{Failure, walk_value};
use crate::CodecError;

#[derive(Default)]
struct SharingCheck {
    addresses: FxHashSet<usize>,
    /// The type of the enclosing pointer, if the state has had that one before.
    repeated_type: Option<&'static str>,
    is_in_weak_pointer: bool,
    failure: Failure,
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
const MUTABLE_NAMES: [&str; 4] = ["core::cell::", "core::sync::atomic::", "::Mutex<", "::RwLock<"];

#[inline]
pub(crate) fn check_sharing<T: Serialize>(state: &T) -> Result<(), CodecError> {
    if HAS_RC_FEATURE { walk_value(state, SharingCheck::default()) } else { Ok(()) }
}

impl From<SharingCheck> for Failure {
    fn from(check: SharingCheck) -> Self {
        check.failure
    }
}

impl ValueSink for SharingCheck {
    fn get_buffer(&mut self) -> Option<&mut Vec<u8>> {
        None
    }

    #[inline]
    fn visit_member<T: Serialize + ?Sized>(&mut self, value: &T) -> postcard::Result<()> {
        // The compiler then removes the loop over an array of numbers.
        if type_name::<T>().len() < MIN_NAME_LENGTH {
            return value.serialize(ValueWriter(self));
        }
        let outer_type = self.repeated_type;
        self.check_immutable(type_name::<T>())?;
        visit_pointers(value, &mut |pointer| self.enter_pointer(pointer))?;
        value.serialize(ValueWriter(self))?;
        (self.repeated_type, self.is_in_weak_pointer) = (outer_type, false);
        Ok(())
    }
}

impl SharingCheck {
    fn enter_pointer(&mut self, pointer: Pointer) -> postcard::Result<()> {
        match pointer {
            // A live one is serialized as `Some` of a strong pointer.
            Pointer::Weak => self.is_in_weak_pointer = true,
            Pointer::Strong { name, .. } if self.is_in_weak_pointer => {
                return self.failure.end_walk(CodecError::new(format!(
                    "the state was not saved, because a Weak pointer to its {name} would load \
                     without its value; store an index instead"
                )));
            }
            Pointer::Strong { name, address } => {
                if !self.addresses.insert(address) {
                    self.repeated_type.get_or_insert(name);
                    return self.check_immutable(name);
                }
            }
        }
        Ok(())
    }

    /// Fails if the type `name` is inside a repeated pointer, and can change there.
    fn check_immutable(&mut self, name: &str) -> postcard::Result<()> {
        match self.repeated_type {
            Some(pointer_name) if MUTABLE_NAMES.iter().any(|part| name.contains(part)) => {
                self.failure.end_walk(CodecError::new(format!(
                    "the state was not saved, because it has one {pointer_name} twice, which would \
                     load as two values that change separately; store the value once, and refer to \
                     it by an index"
                )))
            }
            _ => Ok(()),
        }
    }
}
