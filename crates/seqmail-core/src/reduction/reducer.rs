//! The step actor that combines its votes and sends the result on.

use std::borrow::Cow;
use std::sync::Arc;

use serde::Serialize;

use super::rewirable::RewirableReducer;
use super::{ReducerSetup, ReductionGroups};
use crate::format::patch::PatchWriter;
use crate::format::{append_value, decode_value};
use crate::id::{ActorId, GroupId};
use crate::turn::{
    Behavior, Envelope, Group, Messages, Pacing, Placement, RequestRules, SaveFormat, Timer,
    TurnContext, Vote,
};

/// Combines two or more encoded values, which are in the order of their contributors' keys.
pub type CombineFunction = dyn Fn(&[&[u8]]) -> Result<Vec<u8>, String> + Send + Sync;

/// Starts an encoded `RewirableReducer`. No `ReducerSetup` does, since group 0 never votes.
const REWIRABLE_TAG: u8 = 0;

/// A reducer's first message, and then its state.
#[derive(Serialize)]
#[serde(untagged)]
pub enum ReducerState {
    Fixed(ReducerSetup),
    Rewirable(RewirableReducer),
}

struct Reducer {
    state: Option<ReducerState>,
    /// The length of the saved `state`, unless that has changed since.
    saved_length: Option<usize>,
    combine: Arc<CombineFunction>,
}

pub fn build_reducer_group(groups: ReductionGroups, combine: Arc<CombineFunction>) -> Group {
    let load = move |_, state: Option<&[u8]>| -> Result<Box<dyn Behavior>, String> {
        let saved_length = state.map(<[u8]>::len);
        let state = state.map(ReducerState::decode).transpose()?;
        Ok(Box::new(Reducer { state, saved_length, combine: combine.clone() }))
    };
    Group {
        placement: Placement::Hash,
        voter_groups: vec![groups.contributors, groups.reducers],
        typed_voter_groups: Vec::new(),
        is_reduction: true,
        read_step_count: None,
        load: Box::new(load),
        batch_handler: None,
    }
}

impl Behavior for Reducer {
    fn handle_messages(
        &mut self,
        context: &mut TurnContext,
        messages: &mut Messages<'_>,
    ) -> Result<(), String> {
        for message in messages {
            let state = ReducerState::decode(message.payload)?;
            match &self.state {
                None => self.state.insert(state).start_steps(context)?,
                Some(old_state) if old_state.has_setup_of(&state) => {}
                Some(_) => {
                    return Err("the reduction has already been started with other contributors, \
                                other recipients or another delay"
                        .into());
                }
            }
        }
        Ok(())
    }

    fn handle_timer(&mut self, context: &mut TurnContext, _: Timer) -> Result<(), String> {
        self.state.as_ref().ok_or("a reducer has a timer and no setup")?.start_steps(context)
    }

    fn handle_step(
        &mut self,
        context: &mut TurnContext,
        votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        let decode = |payload| Envelope::decode(Vote::decode(payload)?.value);
        let votes = votes.map(|message| decode(message.payload)).collect::<Result<Vec<_>, _>>();
        let votes = votes.map_err(|error| error.to_string())?;
        match self.state.as_mut().ok_or("a reducer has voters and no setup")? {
            ReducerState::Fixed(setup) => {
                if let Some(request) = votes.iter().find_map(|vote| vote.requests.first()) {
                    RequestRules::default()
                        .check_request(*request, context.get_step().unwrap_or(0))?;
                }
                setup.send_result(context, combine_values(&votes, &*self.combine)?.as_deref())
            }
            ReducerState::Rewirable(reducer) => {
                if reducer.handle_step(context, votes, &*self.combine)? {
                    self.saved_length = None;
                }
                Ok(())
            }
        }
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        if let Some(length) = self.saved_length {
            PatchWriter::new(buffer, length).finish();
            return Ok(SaveFormat::Patches);
        }
        self.state.as_ref().ok_or("a reducer is saved before its setup")?.write_to(buffer);
        self.saved_length = Some(buffer.len());
        Ok(SaveFormat::Whole)
    }
}

impl ReducerSetup {
    fn start_steps(&self, context: &mut TurnContext) -> Result<(), String> {
        let key = *self.recipient_keys.first().ok_or("a reducer has no recipient")?;
        if defer_until_placed(context, self.recipient_group, key) {
            return Ok(());
        }
        let group = self.voter_group;
        context.set_voters(self.voter_keys.iter().map(|&key| ActorId { group, key }));
        if self.delay == 0 {
            return Ok(());
        }
        // These empty votes are sent once, so they need not wait for room.
        context.reserve_room();
        context.set_vote_delay(self.recipient_group, self.delay);
        self.send_result(context, None)
    }

    fn send_result(&self, context: &mut TurnContext, value: Option<&[u8]>) -> Result<(), String> {
        let (keys, mut vote) =
            (self.recipient_keys.iter().copied(), Envelope { value, ..Envelope::default() });
        let is_distributor = self.recipient_group != context.get_actor().group;
        vote.extension.rules = is_distributor.then(RequestRules::default);
        let step = context.get_step().filter(|_| self.delay == 0);
        send_vote(context, self.recipient_group, keys, step, &vote)
    }
}

impl ReducerState {
    pub fn decode(bytes: &[u8]) -> Result<Self, String> {
        let result = match bytes {
            [REWIRABLE_TAG, bytes @ ..] => RewirableReducer::decode(bytes).map(Self::Rewirable),
            _ => decode_value(bytes).map(Self::Fixed),
        };
        result.map_err(|error| format!("invalid setup of a reducer: {error}"))
    }

    pub fn write_to(&self, buffer: &mut Vec<u8>) {
        match self {
            Self::Fixed(setup) => append_value(buffer, setup),
            Self::Rewirable(reducer) => {
                buffer.push(REWIRABLE_TAG);
                reducer.write_to(buffer);
            }
        }
    }

    fn has_setup_of(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Fixed(left), Self::Fixed(right)) => left == right,
            (Self::Rewirable(left), Self::Rewirable(right)) => left.settings == right.settings,
            _ => false,
        }
    }

    fn start_steps(&self, context: &mut TurnContext) -> Result<(), String> {
        match self {
            Self::Fixed(setup) => setup.start_steps(context),
            Self::Rewirable(reducer) => reducer.start_steps(context),
        }
    }
}

pub(super) fn combine_values<'a>(
    votes: &[Envelope<'a>],
    combine: &CombineFunction,
) -> Result<Option<Cow<'a, [u8]>>, String> {
    let values: Vec<_> = votes.iter().filter_map(|vote| vote.value).collect();
    match values[..] {
        [] | [_] => Ok(values.first().copied().map(Cow::Borrowed)),
        _ => Ok(Some(combine(&values)?.into())),
    }
}

/// If `group` waits for its graph, it sets a timer for then and returns true.
pub(super) fn defer_until_placed(context: &mut TurnContext, group: GroupId, key: u64) -> bool {
    let is_awaiting_graph = context.is_awaiting_graph(group);
    if is_awaiting_graph {
        context.set_paced_timer(0, 0, Pacing::Recipient(ActorId { group, key }));
    }
    is_awaiting_graph
}

pub(super) fn send_vote(
    context: &mut TurnContext,
    group: GroupId,
    keys: impl IntoIterator<Item = u64>,
    step: Option<u64>,
    vote: &Envelope<'_>,
) -> Result<(), String> {
    let mut result = Ok(());
    context.send_vote(group, keys, step, vote.encode().as_deref(), |recipient, error| {
        result = Err(format!("cannot send the result of a reduction to {recipient}: {error}"));
    });
    result
}
