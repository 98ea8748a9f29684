//! An actor's saved form: its `State` encoding, and its large [`TrackedBuffer`]s apart from it.
//!
//! While the runtime saves an actor, each large buffer hands its changed bytes to a thread-local
//! collector and leaves only its index in the encoding. So buffers work at any depth of any type.

mod buffer;
mod collector;
mod dirty_ranges;
mod elements;
mod event_log;
mod event_sourced;
mod layout;
mod replay_checks;
mod source;

use seqmail_core::config::MAX_STATE_BYTES;
use seqmail_core::format::codec::Reader;
use seqmail_core::format::patch::apply_patches;
use seqmail_core::turn::SaveFormat;

pub use buffer::TrackedBuffer;
use collector::{Collector, Purpose};
pub(crate) use event_log::REPLAY_NANOSECONDS_PER_BYTE;
pub use event_log::{EventLog, EventStart, SavedValue};
pub use event_sourced::{EventFunction, EventSourced};
use layout::{EVENTS_FORMAT, Layout, PLAIN_FORMAT};
pub use replay_checks::{ReplayChecks, ReplaySample};

use crate::{CodecError, State};

/// Saves one activation of an actor, each time relative to its previous save or to its load. Only a
/// [`DynamicActor`](crate::DynamicActor) needs to call it.
#[derive(Default)]
pub struct StateSaver {
    /// `None` while the saved form has no large buffer.
    layout: Option<Box<Layout>>,
    has_saved: bool,
}

/// Loads an actor's saved form, and returns it with the saver that continues from it.
pub fn load_state<S: State>(bytes: &[u8]) -> Result<(S, StateSaver), CodecError> {
    if let Some((&PLAIN_FORMAT, encoding)) = bytes.split_last() {
        return Ok((source::load_with_buffers(encoding, None, &[])?, StateSaver::default()));
    }
    let (layout, encoding) = Layout::decode(bytes)?;
    let state = source::load_with_buffers(encoding, Some(layout.id), &layout.get_contents(bytes))?;
    Ok((state, StateSaver { layout: Some(Box::new(layout)), has_saved: false }))
}

/// Whether a load of the saved form `bytes` may call an event function.
pub(crate) fn has_event_log(bytes: &[u8]) -> bool {
    bytes.last() == Some(&EVENTS_FORMAT)
}

impl StateSaver {
    /// Writes `state` to the empty `output`. After an error, `self` must not be used again.
    #[inline]
    pub fn save_state<S: State>(
        &mut self,
        state: &S,
        should_verify_every_save: bool,
        output: &mut Vec<u8>,
    ) -> Result<SaveFormat, String> {
        let is_first_save = !std::mem::replace(&mut self.has_saved, true);
        if should_verify_every_save || is_first_save {
            state.check_sharing().map_err(|error| error.to_string())?;
        }
        Collector::with_thread_local(|collector| {
            // A save without checks writes plain values, and must not leave the logs' regions as gaps.
            let previous = (self.layout.take())
                .filter(|layout| !has_event_log(&layout.tail) || replay_checks::has_checks());
            collector.allows_event_logs = true;
            collector.collect(state, previous, output)?;
            if !collector.assign_regions(output.len())
                || collector.get_state_length(output.len()) > MAX_STATE_BYTES
            {
                collector.allows_event_logs =
                    collector.get_compacted_length(output.len()) <= MAX_STATE_BYTES;
                // Without a previous layout, every buffer is written again, with no gaps.
                collector.collect(state, None, output)?;
                collector.assign_regions(output.len());
            }
            let length = collector.get_state_length(output.len());
            if length > MAX_STATE_BYTES {
                return Err(format!(
                    "the state has {length} bytes; the limit is {MAX_STATE_BYTES}"
                ));
            }
            if should_verify_every_save || (is_first_save && collector.has_all_contents()) {
                verify_encoding(state, output, collector)?;
            }
            (0..collector.sample_count).for_each(|_| submit_sample(state));
            self.layout = collector.write_state(output);
            Ok(if self.layout.is_some() { SaveFormat::Patches } else { SaveFormat::Whole })
        })
    }
}

/// A sample that exceeds the limit of a state's size is dropped.
#[cold]
fn submit_sample(state: &impl State) {
    let (mut output, mut sample) = (Vec::new(), Vec::new());
    let Ok(mut collector) = Collector::copy_state(state, Purpose::Sample, &mut output) else {
        return;
    };
    collector.assign_regions(output.len());
    if collector.write_state(&mut output).is_some()
        && apply_patches(&mut sample, &mut Reader::new(&output)).is_ok()
        && let Some(check) = collector.sampled_function
    {
        replay_checks::submit_sample(sample, check);
    }
}

/// `collector` has only the changes of large buffers, which suffices unless the load reads them.
fn verify_encoding<S: State>(
    state: &S,
    encoding: &[u8],
    collector: &Collector,
) -> Result<(), String> {
    let load_encoding = |encoding: &[u8], collector: &Collector| {
        let loaded = source::load_with_buffers::<S>(encoding, None, &collector.get_contents());
        loaded.map(drop).map_err(|error| {
            format!("the state was not saved, because it would not load again: {error}")
        })
    };
    if collector.has_all_contents() {
        return load_encoding(encoding, collector);
    } else if elements::run_until_omitted_access(|| load_encoding(encoding, collector))
        == Some(Ok(()))
    {
        return Ok(());
    }
    let mut encoding = Vec::new();
    let collector = Collector::copy_state(state, Purpose::Copy, &mut encoding)?;
    load_encoding(&encoding, &collector)
}

#[cfg(test)]
mod event_tests;
#[cfg(test)]
mod tests;
