//! The timeouts of a controller member. They decide how soon it makes progress, never what is committed.

use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub struct ControllerTimeouts {
    /// The silence after which the first follower polls.
    pub(crate) election: Duration,
    /// The silence of a quorum after which a leader steps down.
    pub(crate) quorum: Duration,
    /// For how long a heartbeat or a vote makes a member refuse polls. More than `heartbeat`
    /// shorter than `election`, because followers may have received different last heartbeats.
    pub(crate) lease: Duration,
    /// The delay between the first polls of consecutive ranks.
    pub(crate) rank_delay: Duration,
    /// Polls repeat at doubling intervals. The first is short because the other members usually
    /// learn of a leader's failure within milliseconds.
    pub(crate) min_poll_interval: Duration,
    pub(crate) max_poll_interval: Duration,
    /// For how long a candidate counts votes, once none is known to be queued on a working disk.
    pub(crate) candidacy: Duration,
    pub(crate) heartbeat: Duration,
    /// When the leader probes whether a snapshot has arrived. Only a rejection resends it.
    pub(crate) snapshot: Duration,
    /// For how long the leader's write may be pending while the followers commit without it.
    pub(crate) leader_write: Duration,
    /// A member with a pending write, whose disk has completed nothing for this long, stops answering
    /// heartbeats and supporting candidates, so that others do not count on it.
    pub(crate) disk_stall: Duration,
    /// How long a leader stays before it hands over, in case its successor loses or hands back.
    pub(crate) min_leadership: Duration,
    /// The silence after which a declared loss takes effect. It limits the harm of a wrong one.
    pub(crate) lost_member: Duration,
}

impl ControllerTimeouts {
    /// Lengthens the defaults that wait for a disk or a round trip in step with `failure_timeout`.
    pub fn for_failure_timeout(failure_timeout: Duration) -> Self {
        let defaults = Self::default();
        let [candidacy, leader_write, disk_stall] =
            [defaults.candidacy, defaults.leader_write, defaults.disk_stall]
                .map(|timeout| timeout.max(failure_timeout));
        let quorum = defaults.quorum.max(failure_timeout / 4 * 3);
        Self { quorum, candidacy, leader_write, disk_stall, ..defaults }
    }

    /// Replaces each default by the result of `adjust`.
    pub fn adjust_defaults(mut adjust: impl FnMut(Duration) -> Duration) -> Self {
        let mut adjust_millis = |milliseconds| adjust(Duration::from_millis(milliseconds));
        let election = adjust_millis(600);
        Self {
            election,
            quorum: election,
            lease: adjust_millis(450),
            rank_delay: adjust_millis(20),
            min_poll_interval: adjust_millis(5),
            max_poll_interval: adjust_millis(100),
            candidacy: adjust_millis(5000),
            heartbeat: adjust_millis(100),
            snapshot: adjust_millis(300),
            leader_write: adjust_millis(1000),
            disk_stall: adjust_millis(2000),
            min_leadership: adjust_millis(500),
            lost_member: adjust_millis(300),
        }
    }
}

impl Default for ControllerTimeouts {
    fn default() -> Self {
        Self::adjust_defaults(|timeout| timeout)
    }
}
