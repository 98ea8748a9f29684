//! Work that the world gives to actors, and the checks that depend on it.

use seqmail_core::config::Limits;
use seqmail_core::id::ActorId;

use super::World;
use crate::checker::history::SendOutcome;
use crate::checker::{Property, Violation};
use crate::payload::MessageId;
use crate::workload::steps::{STEP_GROUP, is_vertex};
use crate::workload::{MAX_MULTICAST_RECIPIENTS, Reaction};

/// A message that the first client sends until it is accepted.
pub(super) struct Command {
    recipient: ActorId,
    reaction: Reaction,
    last_attempt: Option<MessageId>,
}

impl World {
    /// Makes the first client send until the send is accepted. If the client crashes meanwhile,
    /// `recipient` can react twice.
    pub fn submit_command(&mut self, recipient: ActorId, reaction: Reaction) {
        self.commands.push(Command { recipient, reaction, last_attempt: None });
    }

    /// Starts every vertex of `WorkloadConfig::step_graph`, and its reduction or the step model.
    pub fn start_steps(&mut self) {
        let graph = &self.get_config().workload.step_graph;
        let has_model = self.environment.workload.lock().model_run.is_some();
        let starter = (has_model || graph.get_reducers().is_some())
            .then_some(ActorId { group: crate::workload::HASH_GROUP, key: 0 });
        for actor in graph.iter_actors().chain(starter).collect::<Vec<_>>() {
            self.submit_command(actor, Reaction::StartVertex);
        }
    }

    /// Stops the load, and runs until everything that does not wait for `stalled` is handled.
    pub fn check_isolation(&mut self, stalled: ActorId) -> Result<(), Violation> {
        self.set_load(false);
        self.place_graph();
        // Messages that `stalled` has no room for wait in outboxes, and can fill a tiny one.
        if self.get_config().limits.shard_outbox_bytes == Limits::default().shard_outbox_bytes {
            let neighbor = self.add_actor(self.get_table().shard_map.get_shard(stalled));
            let route = vec![self.get_client_actor(0)];
            self.submit_command(neighbor, Reaction::Forward(route));
            self.wait_until_none(|world| {
                let mut commands = world.commands.iter();
                (commands.any(|command| command.recipient == neighbor))
                    .then(|| format!("sends to {neighbor}, beside {stalled}, are refused"))
            })
            .map_err(classify_as_isolation)?;
        }
        // A vote waits for its step, which can wait for room at `stalled`.
        let may_wait = |sender, recipient: ActorId| {
            recipient == stalled || (is_vertex(sender) && recipient.group == STEP_GROUP)
        };
        self.read_until(|world| {
            let workload = world.environment.workload.lock();
            workload.history.check_handled(|sender, recipient| !may_wait(sender, recipient))
        })
        .map_err(classify_as_isolation)
    }

    /// Makes each actor send once more to everyone that it has ever sent to. The counters of a pair
    /// between actors cannot be read, but if its two ends disagree, that message is lost.
    pub(super) fn probe_pairs(&mut self) {
        let actors = self.environment.workload.lock().actors.clone();
        for actor in actors {
            let recipients = self.environment.workload.lock().history.list_recipients(actor);
            if !recipients.is_empty() {
                let recipients = recipients.into_iter().collect::<Vec<_>>();
                let groups = recipients.chunks(MAX_MULTICAST_RECIPIENTS).map(<[_]>::to_vec);
                self.submit_command(actor, Reaction::Multicast(groups.collect()));
            }
        }
    }

    pub(super) fn retry_commands(&mut self) {
        let Self { commands, clients, environment, .. } = self;
        let Some(client) = clients.first_mut().filter(|client| client.is_running()) else { return };
        commands.retain_mut(|Command { recipient, reaction, last_attempt }| {
            if let Some(id) = *last_attempt {
                if environment.workload.lock().history.get_outcome(id) == SendOutcome::Accepted {
                    return false;
                } else if client.is_sending(id) {
                    return true;
                }
            }
            *last_attempt = Some(client.send(*recipient, reaction.clone(), environment));
            true
        });
    }
}

fn classify_as_isolation(violation: Violation) -> Violation {
    match violation.property {
        Property::Liveness => Violation { property: Property::Isolation, ..violation },
        _ => violation,
    }
}
