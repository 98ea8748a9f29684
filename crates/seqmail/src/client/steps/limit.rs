//! A step limit as the user states it, and the errors of setting one.

use std::fmt::{self, Display, Formatter};

use seqmail_core::id::GroupId;
use seqmail_core::placement::StepCounts;

use crate::{AddressError, App, CheckpointError, ClientError, SendError, StepActor};

/// A number of steps. At a limit of `n`, steps 0 to `n - 1` run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StepLimit {
    AllTypes(u64),
    /// It must name every step actor type. Reductions follow their recipients.
    ByType(StepCounts),
}

#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum StepError {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Cut(#[from] CheckpointError),
    #[error("invalid step limit {0:?}: expected a number, or TYPE=NUMBER,TYPE=NUMBER")]
    Syntax(String),
    #[error(transparent)]
    UnknownType(#[from] AddressError),
    #[error("application {0} has no step actor type")]
    NoStepActors(String),
    #[error("{0} is no step actor type, so it takes no step limit")]
    NotAStepActor(String),
    #[error("the step limit names some types and not {0}; name each step actor type")]
    MissingType(String),
    #[error(
        "cannot limit {name} to {limit} steps, because it has run {step_count}. Set the limit \
         before the actors get there, or start from a snapshot"
    )]
    Passed { name: String, limit: u64, step_count: u64 },
    #[error("the steps have no limit to advance from; pause them first")]
    NotLimited,
    #[error("a hook can run again, so it must control the steps through `run`, and not its client")]
    HookClient,
    #[error("another call has changed the step limit meanwhile")]
    Replaced,
    #[error("actor {actor} is suspended: {error}")]
    Suspended { actor: String, error: String },
    #[error(
        "a message to actor {0} that was sent or caused in the pause waits for room that only \
         steps can make, so it would not precede them. Send such input after the call that raises \
         the limit"
    )]
    BlockedMessage(String),
    #[error(
        "a message of the pause to actor {actor} was refused: {error}. Send it again, or repeat \
         this call to continue without it"
    )]
    RefusedMessage { actor: String, error: SendError },
    #[error(
        "the messages of the pause have not ended within the client's timeout: {0}. Repeat this \
         call to wait for them, or else call set_step_limit or release_steps, which now do not"
    )]
    EndlessMessages(String),
}

impl StepLimit {
    /// Returns a limit for the one type `A`. Add the others with [`StepLimit::and_type`].
    pub fn for_type<A: StepActor>(step_count: u64) -> Self {
        Self::ByType([(A::GROUP, step_count)].into())
    }

    #[must_use]
    pub fn and_type<A: StepActor>(self, step_count: u64) -> Self {
        let mut counts = if let Self::ByType(counts) = self { counts } else { StepCounts::new() };
        counts.insert(A::GROUP, step_count);
        Self::ByType(counts)
    }

    /// Parses `100`, or `Fast=1000,Slow=100`.
    pub fn parse(text: &str, app: &App) -> Result<Self, StepError> {
        if let Ok(step_count) = text.trim().parse() {
            return Ok(Self::AllTypes(step_count));
        }
        let mut counts = StepCounts::new();
        for entry in text.split(',') {
            let build_error = || StepError::Syntax(text.to_owned());
            let (name, count) = entry.split_once('=').ok_or_else(build_error)?;
            let count = count.trim().parse().map_err(|_| build_error())?;
            if counts.insert(app.find_group(name)?.id, count).is_some() {
                return Err(build_error());
            }
        }
        Ok(Self::ByType(counts))
    }

    /// Returns the number for each step actor type of `app`, without its reductions.
    pub fn resolve(&self, app: &App) -> Result<StepCounts, StepError> {
        let groups: Vec<_> = app.iter_step_types().collect();
        if groups.is_empty() {
            return Err(StepError::NoStepActors(app.name.clone()));
        }
        let counts = match self {
            Self::AllTypes(count) => return Ok(groups.iter().map(|id| (*id, *count)).collect()),
            Self::ByType(counts) => counts,
        };
        if let Some(group) = counts.keys().find(|group| !groups.contains(group)) {
            Err(StepError::NotAStepActor(format_type(app, *group)))
        } else if let Some(group) = groups.iter().find(|group| !counts.contains_key(group)) {
            Err(StepError::MissingType(format_type(app, *group)))
        } else {
            Ok(counts.clone())
        }
    }
}

impl From<u64> for StepLimit {
    fn from(step_count: u64) -> Self {
        Self::AllTypes(step_count)
    }
}

impl App {
    /// Formats as `step 100`, or `step 1000 of Fast and 100 of Slow`.
    pub fn display_steps(&self, counts: &StepCounts) -> impl Display + use<> {
        let counts = counts.iter().filter(|(group, _)| !self.is_reduction(**group));
        StepText(counts.map(|(group, count)| (format_type(self, *group), *count)).collect())
    }

    pub(super) fn iter_step_types(&self) -> impl Iterator<Item = GroupId> {
        let groups = self.get_groups().filter(|info| !info.voter_groups.is_empty());
        groups.map(|info| info.id).filter(|group| !self.is_reduction(*group))
    }
}

struct StepText(Vec<(String, u64)>);

impl Display for StepText {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let first = self.0.first().map_or(0, |entry| entry.1);
        if self.0.iter().all(|entry| entry.1 == first) {
            return write!(formatter, "step {first}");
        }
        let entries = self.0.iter().map(|(name, count)| format!("{count} of {name}"));
        write!(formatter, "step {}", Vec::from_iter(entries).join(" and "))
    }
}

pub(super) fn format_type(app: &App, group: GroupId) -> String {
    app.get_group(group).map_or_else(|| format!("group {group}"), |info| info.name.clone())
}
