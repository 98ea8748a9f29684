//! The age of the oldest undelivered messages, for monitoring.

use std::time::Duration;

use super::Outbox;
use super::chunks::Delivery;
use crate::id::CLIENT_GROUP;
use crate::metrics::DelayCause;
use crate::time::Instant;
use crate::turn::Application;

impl Outbox {
    /// Calls `visit` with the cause, the age and the time without progress of each queue's oldest
    /// delivery. A message for a busy actor is unacknowledged for `park_delay`, so ages near it are skipped.
    pub fn visit_delays(
        &self,
        now: Instant,
        park_delay: Duration,
        application: &Application,
        visit: &mut impl FnMut(DelayCause, Duration, Duration),
    ) {
        let get_age = |chunk| now - self.chunks.get_written_at(chunk);
        let is_step_input =
            |delivery: &Delivery| application.takes_step_input(delivery.tag.get_recipient().group);
        let max_usual_age = park_delay + park_delay / 2;
        let queued = self.iter_used_lanes().filter_map(|lane| {
            let queue = lane.get_queue()?;
            let delivery = queue.iter().next()?;
            let (age, idle_time) = (get_age(delivery.chunk), now - lane.acked_at);
            // A vote that has left waits for its step, and its recipient reports if that is late. Until
            // then, the other messages of its section are unacknowledged too, even if they were handled.
            if age <= max_usual_age
                || (lane.get_unsent_bytes() == 0 && queue.iter().any(is_step_input))
            {
                return None;
            }
            // The time that early input has spent in a hold is no delay.
            let was_early = age >= now - queue.released_chunk_time && is_step_input(delivery);
            Some((delivery, if was_early { age.min(idle_time) } else { age }, idle_time))
        });
        // A client reads when it chooses to, and a held pair's votes are early. So may be a
        // voter's input, and its own mailbox shows it if that is late.
        let held = (self.holds.queues.iter())
            .filter(|((_, hold), _)| hold.sender.is_none() && hold.recipient.group != CLIENT_GROUP)
            .filter(|((_, hold), _)| !application.takes_step_input(hold.recipient.group))
            .filter_map(|(_, queue)| queue.first())
            .map(|delivery| (delivery, get_age(delivery.chunk), Duration::ZERO));
        for (delivery, age, idle_time) in queued.chain(held) {
            if age > max_usual_age {
                let cause = DelayCause::Outbox { recipient: delivery.tag.get_recipient() };
                visit(cause, age, idle_time.min(age));
            }
        }
    }
}
