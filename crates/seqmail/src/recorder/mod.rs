//! Recorders: attributes of step actors, emitted as rows by the turn of the step.
//!
//! A row is an ordinary output to the recorder's own client name, so it commits with its step and
//! arrives exactly once. `journal/design/recorders.md` compares the designs.

mod row;

use std::any::Any;
use std::cell::Cell;
use std::sync::Arc;

use rustc_hash::FxHashSet;
use seqmail_core::id::GroupId;

pub use self::row::{Element, ElementType, Number, RecordedArray, RecordedRow, RowWriter};
use crate::app::expect_registered;
use crate::{ActorId, App, Context, RegistrationError, StepActor};

/// Which actors record a row, and after which steps. By default all do, after every step.
#[derive(Clone, Debug)]
pub struct Recorder {
    name: String,
    client: ActorId,
    interval: u64,
    keys: Option<Arc<FxHashSet<u64>>>,
}

#[derive(Clone)]
pub(crate) struct RecorderEntry {
    pub recorder: Recorder,
    pub group: GroupId,
    /// `None` for a type that is defined at run time, whose actors call [`Recorder::record_step`].
    write_row: Option<Arc<WriteFunction>>,
}

type WriteFunction = dyn Fn(&dyn Any, &mut RowWriter) + Send + Sync;

const CLIENT_NAME_PREFIX: &str = "recorder-";
const MAX_NAME_BYTES: usize = 48;
/// A larger buffer is not kept for the next row.
const MAX_IDLE_BUFFER_BYTES: usize = 1 << 20;

impl Recorder {
    /// `name` is that of the exported file.
    pub fn new(name: &str) -> Self {
        let client = ActorId::for_client(&format_client_name(name));
        Self { name: name.to_owned(), client, interval: 1, keys: None }
    }

    /// Records only after the steps whose number is a multiple of `interval`.
    #[must_use]
    pub fn set_interval(self, interval: u64) -> Self {
        Self { interval, ..self }
    }

    /// Records only these actors.
    #[must_use]
    pub fn set_keys(self, keys: impl IntoIterator<Item = u64>) -> Self {
        Self { keys: Some(Arc::new(keys.into_iter().collect())), ..self }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the name of the client that gets the rows. [`RecordedRow::decode`] reads one.
    pub fn get_client_name(&self) -> String {
        format_client_name(&self.name)
    }

    /// The inverse of [`Recorder::get_client_name`].
    pub fn parse_client_name(client_name: &str) -> Option<&str> {
        let name = client_name.strip_prefix(CLIENT_NAME_PREFIX)?;
        Self::new(name).check_settings().is_ok().then_some(name)
    }

    pub(crate) fn get_client(&self) -> ActorId {
        self.client
    }

    /// For a type that is defined at run time: call it after each step's handler. If a row is due,
    /// it emits what `write_row` adds. The inner error is that of `write_row`.
    #[inline]
    pub fn record_step<E>(
        &self,
        context: &mut Context,
        write_row: impl FnOnce(&mut RowWriter) -> Result<(), E>,
    ) -> Result<Result<(), E>, String> {
        thread_local!(static BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) });
        let step =
            context.turn.get_handled_step().filter(|step| step.is_multiple_of(self.interval));
        let is_selected =
            |_: &u64| self.keys.as_ref().is_none_or(|it| it.contains(&context.get_key()));
        let Some(step) = step.filter(is_selected) else { return Ok(Ok(())) };
        let mut row = RowWriter::new(BUFFER.take(), step);
        if let Err(error) = write_row(&mut row) {
            return Ok(Err(error));
        }
        let bytes = row.into_bytes();
        let result = context.turn.send(self.client, &bytes);
        if bytes.capacity() <= MAX_IDLE_BUFFER_BYTES {
            BUFFER.set(bytes);
        }
        result.map(Ok).map_err(|error| format!("cannot record {}: {error}", self.name))
    }

    /// Fails unless an application can register it.
    pub fn check_settings(&self) -> Result<(), RegistrationError> {
        let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"_-".contains(&byte);
        let reason = if !(1..=MAX_NAME_BYTES).contains(&self.name.len())
            || !self.name.bytes().all(is_valid_byte)
        {
            "its name must have 1 to 48 ASCII letters, digits, underscores and hyphens"
        } else if self.interval == 0 {
            "its interval must be at least 1 step"
        } else if self.keys.as_ref().is_some_and(|keys| keys.is_empty()) {
            "its keys are empty"
        } else {
            return Ok(());
        };
        Err(RegistrationError::Recorder(self.name.clone(), reason))
    }
}

impl RecorderEntry {
    pub fn record_actor(&self, actor: &dyn Any, context: &mut Context) -> Result<(), String> {
        self.recorder.record_step(context, |row| {
            self.write_row.iter().for_each(|write_row| write_row(actor, row));
            Ok(())
        })?
    }
}

impl App {
    /// Calls `write_row` after the steps of `A` that `recorder` selects. `launch` stores the rows,
    /// the dashboard plots their scalars, and an export has them as `recordings/NAME.parquet`.
    ///
    /// # Panics
    ///
    /// If `A` is not registered as a step actor, or the recorder's name is invalid or taken.
    #[must_use]
    #[track_caller]
    pub fn register_recorder<A: StepActor>(
        self,
        recorder: Recorder,
        write_row: impl Fn(&A, &mut RowWriter) + Send + Sync + 'static,
    ) -> Self {
        let write_row = move |actor: &dyn Any, row: &mut RowWriter| {
            write_row(actor.downcast_ref().expect("the group has one type"), row);
        };
        let entry =
            RecorderEntry { recorder, group: A::GROUP, write_row: Some(Arc::new(write_row)) };
        expect_registered(self.add_recorder(entry))
    }

    /// Like [`App::register_recorder`], for a type whose actors call [`Recorder::record_step`].
    pub fn register_dynamic_recorder(
        self,
        group: GroupId,
        recorder: Recorder,
    ) -> Result<Self, RegistrationError> {
        self.add_recorder(RecorderEntry { recorder, group, write_row: None })
    }

    pub fn get_recorders(&self) -> impl Iterator<Item = &Recorder> {
        self.recorders.iter().map(|entry| &entry.recorder)
    }

    fn add_recorder(mut self, entry: RecorderEntry) -> Result<Self, RegistrationError> {
        entry.recorder.check_settings()?;
        let name = &entry.recorder.name;
        if self.get_group(entry.group).is_none_or(|info| info.voter_groups.is_empty()) {
            return Err(RegistrationError::NotAStepActor(entry.group));
        } else if self.get_recorders().any(|other| other.name.eq_ignore_ascii_case(name)) {
            return Err(RegistrationError::Recorder(name.clone(), "another one has its name"));
        }
        self.recorders.push(entry);
        Ok(self)
    }
}

fn format_client_name(recorder_name: &str) -> String {
    format!("{CLIENT_NAME_PREFIX}{recorder_name}")
}
