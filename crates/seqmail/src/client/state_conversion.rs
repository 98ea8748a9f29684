//! Has a node replay the events of a saved state that this process cannot.

use bytes::Bytes;
use seqmail_core::format::decode_value;

use super::Client;
use crate::ActorId;
use crate::query::{Query, StateQuery};
use crate::state::has_event_log;

impl Client {
    /// Returns `saved_state` with plain values in place of its events, or `None` if it has no events
    /// or no replica of `actor` loads them.
    ///
    /// Call it if a result of [`Client::read_saved_states`] does not load. This process may have
    /// another CPU, other libraries or another hash seed than the nodes.
    pub fn convert_saved_state(&self, actor: ActorId, saved_state: &[u8]) -> Option<Bytes> {
        has_event_log(saved_state).then_some(())?;
        let table = self.wait_for_table(self.shared.start_deadline("read"), 1).ok()?;
        let assignment = table.get_assignment(table.shard_map.get_shard(actor))?;
        let members =
            assignment.iter_synchronous_replicas().filter_map(|id| table.members.get(&id));
        let query =
            Query::State(StateQuery::ConvertState(actor, Bytes::copy_from_slice(saved_state)));
        members.filter(|member| member.is_up).find_map(|member| {
            let body =
                self.query_addresses(std::slice::from_ref(&member.address), &query).pop()??;
            decode_value::<Result<Bytes, String>>(&body).ok()?.ok()
        })
    }
}
