//! The names and valid values of the fields of `Limits` and `Timeouts`.

use std::time::Duration;

use seqmail_core::config::{Limits, Timeouts};
use seqmail_core::journal::{BLOCK_BYTES, MAX_SEGMENT_BYTES};

use super::NodeError;
use super::options::build_option_error;

#[derive(Clone, Copy)]
pub(super) enum Rule {
    /// Small enough that sums and multiples of limits cannot overflow.
    Size,
    /// A frame holds several parts, and a message or a state besides.
    Part,
    Segment,
}

impl Rule {
    pub fn check_value(self, name: &'static str, value: usize) -> Result<(), NodeError> {
        let reason = match self {
            _ if value == 0 => "expected at least 1",
            Self::Size if value as u64 > 1 << 40 => "expected at most 1 TiB",
            Self::Part if value > 8 << 20 => "expected at most 8 MiB",
            Self::Segment if value > MAX_SEGMENT_BYTES => "expected at most 1 GiB",
            Self::Segment if !value.is_multiple_of(BLOCK_BYTES) => "expected a multiple of 4096",
            _ => return Ok(()),
        };
        Err(build_option_error(name, value, reason))
    }
}

pub(super) fn list_limits(limits: &mut Limits) -> Vec<(&'static str, &mut usize, Rule)> {
    // The pattern is exhaustive, so a new field does not compile until it is listed.
    macro_rules! list_fields {
        ($($field:ident: $rule:ident),* $(,)?) => {{
            let Limits { $($field),* } = limits;
            vec![$((concat!("limits.", stringify!($field)), $field, Rule::$rule)),*]
        }};
    }
    list_fields! {
        shard_outbox_bytes: Size,
        lane_queue_bytes: Size,
        receive_window_bytes: Size,
        actor_backlog_bytes: Size,
        client_backlog_bytes: Size,
        shard_inbox_bytes: Size,
        uncommitted_bytes: Size,
        part_bytes: Part,
        repair_bytes_per_second: Size,
        journal_target_bytes: Size,
        journal_segment_bytes: Segment,
    }
}

pub(super) fn format_limit_names() -> String {
    let mut limits = Limits::default();
    let fields = list_limits(&mut limits).into_iter();
    fields.map(|(name, ..)| name.trim_start_matches("limits.")).collect::<Vec<_>>().join(", ")
}

/// Returns each field with its least value.
pub(super) fn list_timeouts(
    timeouts: &mut Timeouts,
) -> Vec<(&'static str, &mut Duration, Duration)> {
    macro_rules! list_fields {
        ($($field:ident: $min_millis:literal),* $(,)?) => {{
            let Timeouts { $($field),* } = timeouts;
            vec![$((
                concat!("timeouts.", stringify!($field)),
                $field,
                Duration::from_millis($min_millis),
            )),*]
        }};
    }
    list_fields! {
        failure: 1,
        receipt_delay: 0,
        park_delay: 0,
        batch_call: 1,
        unused_votes: 0,
        idle_pair: 1,
        standby_interval: 1,
        cold_start: 0,
        rebalance_delay: 0,
        overload: 0,
        behind: 1,
        stall: 1,
    }
}

pub(super) fn check_timeout(
    name: &'static str,
    value: Duration,
    min_value: Duration,
) -> Result<(), NodeError> {
    let reason = match value {
        _ if value < min_value => "expected at least 1ms",
        Duration::MAX if matches!(name, "timeouts.overload" | "timeouts.unused_votes") => {
            return Ok(());
        }
        // Multiples of it are added to the time.
        _ if value > Duration::from_secs(30 * 86_400) => "expected at most 30 days",
        _ => return Ok(()),
    };
    Err(build_option_error(name, format!("{value:?}"), reason))
}

pub(super) fn format_timeout_names() -> String {
    let mut timeouts = Timeouts::default();
    let fields = list_timeouts(&mut timeouts).into_iter();
    fields.map(|(name, ..)| name.trim_start_matches("timeouts.")).collect::<Vec<_>>().join(", ")
}
