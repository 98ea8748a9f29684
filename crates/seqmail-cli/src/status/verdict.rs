//! The one judgement of a cluster that `status`, its exit status, the page and the metrics show.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::format::{escape_controls, format_seconds, format_variant};

/// The most details that a finding keeps. The report's own lists have all.
const MAX_DETAIL_COUNT: usize = 20;

/// A later state overrides an earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Health {
    #[default]
    Healthy,
    /// The steps are at the limit of a client or a hook.
    Paused,
    /// All work proceeds, with a node, a replica or the controller missing, or a slow machine.
    Degraded,
    Behind,
    /// Nodes that may be running do not answer.
    Unknown,
    Stalled,
    Stopped,
    Failed,
    Finished,
}

#[derive(Debug, Default, Serialize)]
pub(crate) struct Verdict {
    pub state: Health,
    /// The state, with its amount or its location.
    pub headline: String,
    /// The first decides `state`. One whose state is `Healthy` is only a note.
    pub findings: Vec<Finding>,
}

/// One kind of problem.
#[derive(Debug, Default, Serialize)]
pub(crate) struct Finding {
    pub state: Health,
    pub text: String,
    pub actor: Option<String>,
    pub machines: Vec<String>,
    pub seconds: Option<f64>,
    pub step: Option<u64>,
    /// The first of `detail_count` further lines.
    details: Vec<String>,
    detail_count: usize,
}

impl Health {
    pub const ALL: [Self; 9] = [
        Self::Healthy,
        Self::Paused,
        Self::Degraded,
        Self::Behind,
        Self::Unknown,
        Self::Stalled,
        Self::Stopped,
        Self::Failed,
        Self::Finished,
    ];

    /// 2 is the status of invalid arguments.
    pub fn get_exit_status(self) -> u8 {
        match self {
            Self::Healthy | Self::Paused | Self::Finished => 0,
            Self::Unknown | Self::Stalled | Self::Stopped | Self::Failed => 1,
            Self::Behind => 3,
            Self::Degraded => 4,
        }
    }
}

impl Verdict {
    /// Of the `findings` with one state, a cause must precede its effects.
    pub fn new(mut findings: Vec<Finding>) -> Self {
        findings.sort_by_key(|finding| std::cmp::Reverse(finding.state));
        let state = findings.first().map_or(Health::Healthy, |finding| finding.state);
        let qualifier = findings.first().and_then(Finding::format_qualifier).unwrap_or_default();
        Self { state, headline: format_variant(&state) + &escape_controls(&qualifier), findings }
    }

    /// Returns a line for each finding, and for at most `max_count` of its details.
    pub fn format_findings(&self, max_count: usize) -> Vec<String> {
        let format_finding = |finding: &Finding| {
            let shown = &finding.details[..max_count.min(finding.details.len())];
            let omitted_count = finding.detail_count - shown.len();
            let note = (omitted_count > 0).then(|| format!("and {omitted_count} more"));
            let details = shown.iter().cloned().chain(note).map(|line| format!("  {line}"));
            [finding.text.clone()].into_iter().chain(details).collect::<Vec<_>>()
        };
        self.findings.iter().flat_map(format_finding).collect()
    }
}

impl Display for Verdict {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.headline)?;
        self.findings.first().map_or(Ok(()), |finding| write!(formatter, ": {}", finding.text))
    }
}

impl Finding {
    pub fn new(state: Health, text: impl AsRef<str>) -> Self {
        Self { state, text: escape_controls(text.as_ref()), ..Self::default() }
    }

    pub fn with_details(self, details: impl ExactSizeIterator<Item = String>) -> Self {
        Self {
            detail_count: details.len(),
            details: details.take(MAX_DETAIL_COUNT).map(|line| escape_controls(&line)).collect(),
            ..self
        }
    }

    pub fn with_location(
        self,
        actor: Option<String>,
        machines: impl IntoIterator<Item = String>,
    ) -> Self {
        Self { actor, machines: machines.into_iter().collect(), ..self }
    }

    pub fn with_seconds(self, seconds: f64) -> Self {
        Self { seconds: Some(seconds), ..self }
    }

    pub fn with_step(self, step: Option<u64>) -> Self {
        Self { step, ..self }
    }

    fn format_qualifier(&self) -> Option<String> {
        let machines = (!self.machines.is_empty()).then(|| format_names(&self.machines));
        match (self.state, &self.actor, machines) {
            (Health::Paused, ..) => Some(format!(" at step {}", self.step?)),
            (Health::Behind, ..) => Some(format!(" by {}", format_seconds(self.seconds?))),
            (Health::Stalled, Some(actor), Some(machines)) => {
                Some(format!(" on {actor} ({machines})"))
            }
            (Health::Stalled, actor, machines) => {
                Some(format!(" on {}", actor.clone().or(machines)?))
            }
            _ => None,
        }
    }
}

/// Returns the first few of `names`, and the number of the others.
pub(super) fn format_names(names: &[String]) -> String {
    const MAX_NAME_COUNT: usize = 3;
    match names.len().checked_sub(MAX_NAME_COUNT) {
        None | Some(0 | 1) => names.join(", "),
        Some(other_count) => {
            format!("{} and {other_count} more", names[..MAX_NAME_COUNT].join(", "))
        }
    }
}
