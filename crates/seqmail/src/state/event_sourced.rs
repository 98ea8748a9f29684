//! An array whose save costs its events.

use std::any::type_name;
use std::borrow::Borrow;
use std::fmt;
use std::ops::Deref;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Mutex, PoisonError};
use std::time::Instant;

use bytemuck::Pod;
use seqmail_core::turn::get_panic_message;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::elements::Elements;
use super::event_log::{EventLog, SavedValue};
use super::{collector, source};
use crate::packed_array::serialize_elements;
use crate::schema::{TracedEventSourced, is_tracing};
use crate::{CodecError, Payload};

/// How an event changes the elements of an [`EventSourced`] value.
pub trait EventFunction {
    type Element: Pod;
    type Event: Payload + ?Sized;

    /// Must depend only on its arguments, and give the same bits on every machine.
    fn apply_event(value: &mut [Self::Element], event: &Self::Event);
}

/// An array of a fixed length that changes only through events. A commit records the events in
/// place of the changed bytes, and a load applies them again to the last snapshot.
///
/// Use it, anywhere in an actor's state, where a small event changes most of a large array. The
/// handler that builds the event may be nondeterministic. Outside an actor's saved state, it
/// serializes like a `Vec`.
///
/// ```
/// struct AddOuterProduct;
///
/// impl seqmail::EventFunction for AddOuterProduct {
///     type Element = f32;
///     type Event = (Vec<f32>, Vec<f32>);
///
///     fn apply_event(weights: &mut [f32], (column, row): &Self::Event) {
///         for (weights, factor) in weights.chunks_mut(row.len()).zip(column) {
///             weights.iter_mut().zip(row).for_each(|(weight, input)| *weight += factor * input);
///         }
///     }
/// }
///
/// let mut weights = seqmail::EventSourced::<AddOuterProduct>::new(vec![0.0; 4]);
/// weights.apply(&(vec![1.0, 2.0], vec![3.0, 4.0]));
/// assert_eq!(*weights, [3.0, 4.0, 6.0, 8.0]);
/// ```
pub struct EventSourced<F: EventFunction> {
    elements: Elements<F::Element>,
    /// A save changes it through a shared reference.
    log: Mutex<EventLog>,
}

impl<F: EventFunction> EventSourced<F> {
    pub fn new(elements: Vec<F::Element>) -> Self {
        const { assert!(size_of::<F::Element>() > 0, "EventFunction::Element must have a size") };
        Self { elements: Elements::Present(elements), log: Mutex::default() }
    }

    /// Calls [`EventFunction::apply_event`] with `event` as a load would decode it, and records it.
    ///
    /// # Panics
    ///
    /// If `event` cannot be encoded and decoded.
    #[track_caller]
    pub fn apply(&mut self, event: &F::Event) {
        let log = self.log.get_mut().unwrap_or_else(PoisonError::into_inner);
        let elements = &mut self.elements[..];
        let result = event.encode_with(|bytes| {
            let start_time = Instant::now();
            let start = log.begin_event(bytemuck::cast_slice(elements), start_time);
            Self::call_function(elements, F::Event::decode(bytes)?.borrow());
            log.end_event(start, bytes, size_of_val(elements), start_time.elapsed());
            Ok(())
        });
        if let Err(error) = result.and_then(|result: Result<(), CodecError>| result) {
            panic!("invalid event for {}: {error}", type_name::<F>());
        }
    }

    /// An event and its replay run the same machine code. Two inlined copies could order the
    /// operands differently, which selects the sign and the payload of a NaN.
    #[inline(never)]
    fn call_function(elements: &mut [F::Element], event: &F::Event) {
        F::apply_event(std::hint::black_box(elements), std::hint::black_box(event));
    }

    fn replay_events(saved: &SavedValue) -> Result<Self, CodecError> {
        let Some(snapshot) = saved.get_snapshot() else {
            let count = source::count_elements::<F::Element>(saved.get_value_bytes())?;
            return Ok(Self { elements: Elements::Omitted(count), log: Mutex::default() });
        };
        let mut elements = source::copy_elements(snapshot)?;
        let apply_event = |elements: &mut Vec<_>, bytes: &[u8]| {
            let event = F::Event::decode(bytes).map_err(|error| error.to_string())?;
            catch_unwind(AssertUnwindSafe(|| Self::call_function(elements, event.borrow())))
                .map_err(|panic| format!("the function panicked: {}", get_panic_message(&*panic)))
        };
        let log = saved.replay_events(
            type_name::<F>(),
            &mut elements,
            |elements| bytemuck::cast_slice(elements),
            apply_event,
        )?;
        Ok(Self { elements: Elements::Present(elements), log: Mutex::new(log) })
    }
}

impl<F: EventFunction> Deref for EventSourced<F> {
    type Target = [F::Element];

    #[inline]
    fn deref(&self) -> &[F::Element] {
        &self.elements
    }
}

impl<F: EventFunction> Default for EventSourced<F> {
    fn default() -> Self {
        Self::new(Vec::new())
    }
}

impl<F: EventFunction> Clone for EventSourced<F> {
    fn clone(&self) -> Self {
        Self::new(self.to_vec())
    }
}

impl<F: EventFunction<Element: PartialEq>> PartialEq for EventSourced<F> {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl<F: EventFunction<Element: fmt::Debug>> fmt::Debug for EventSourced<F> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (**self).fmt(formatter)
    }
}

impl<F: EventFunction<Element: Serialize>> Serialize for EventSourced<F> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if is_tracing() {
            return serializer.serialize_unit();
        } else if !collector::is_saving() {
            return serialize_elements(self, serializer);
        }
        let mut log = self.log.lock().unwrap_or_else(PoisonError::into_inner);
        log.serialize_value(type_name::<F>(), bytemuck::cast_slice(self), serializer)
    }
}

impl<'de, F: EventFunction<Element: Deserialize<'de>>> Deserialize<'de> for EventSourced<F> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if is_tracing() {
            let traced = TracedEventSourced::deserialize(deserializer)?;
            return Ok(Self::new(traced.event_sourced_elements));
        } else if !source::is_loading() {
            return Vec::deserialize(deserializer).map(Self::new);
        }
        let result = Self::replay_events(&SavedValue::deserialize(deserializer)?);
        result.inspect_err(source::report_failure).map_err(D::Error::custom)
    }
}
