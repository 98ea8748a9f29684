//! The datagrams with which a node asks whether a silent partner's process runs.

use seqmail_core::node::Pong;

use super::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PingBehavior {
    /// A process answers unless it is paused.
    Normal,
    /// A pause stops only the event loop.
    AnsweredInPause,
    /// A pause is one long pass of the event loop.
    ComputingInPause,
    /// A firewall drops them all.
    Blocked,
}

impl World {
    /// An answer takes no time, but is lost like any other packet.
    pub(super) fn answer_pings(&mut self, node_index: usize) {
        for (address, incarnation) in std::mem::take(&mut self.nodes[node_index].pings) {
            let (source, behavior) = (self.nodes[node_index].host, self.environment.config.pings);
            let host = self.environment.network.exchange_datagrams(source, &address);
            let target = self.nodes.iter().find(|node| Some(node.host) == host);
            if behavior != PingBehavior::Blocked
                && target.is_some_and(|node| {
                    node.get_incarnation() == Some(incarnation)
                        && node.cpu.get_remaining_stop(self.get_time()).is_zero()
                        && (!node.is_paused || behavior != PingBehavior::Normal)
                })
            {
                let is_computing = behavior == PingBehavior::ComputingInPause
                    && target.is_some_and(|node| node.is_paused);
                self.nodes[node_index].handle_pong(Pong { incarnation, is_computing });
            }
        }
    }
}
