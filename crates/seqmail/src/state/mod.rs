//! An actor's saved form: its `State` encoding, and its large [`TrackedBuffer`]s apart from it.
//!
//! While the runtime saves an actor, each large buffer hands its changed bytes to a thread-local
//! collector and leaves only its index in the encoding. So buffers work at any depth of any type.

mod buffer;
mod collector;
mod dirty_ranges;
mod elements;
mod layout;
mod source;

use seqmail_core::config::MAX_STATE_BYTES;
use seqmail_core::turn::SaveFormat;

pub use buffer::TrackedBuffer;
use collector::Collector;
use layout::{Layout, PLAIN_FORMAT};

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
        Collector::with_thread_local(|collector| {
            collector.collect(state, self.layout.take(), output)?;
            if !collector.assign_regions(output.len()) {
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
            self.layout = collector.write_state(output);
            Ok(if self.layout.is_some() { SaveFormat::Patches } else { SaveFormat::Whole })
        })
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
    let collector = Collector::copy_state(state, &mut encoding)?;
    load_encoding(&encoding, &collector)
}

#[cfg(test)]
mod tests;
