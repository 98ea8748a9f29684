//! The step actor that combines its votes and sends the result on.

use std::sync::Arc;

use super::{ReducerSetup, ReductionGroups};
use crate::format::patch::PatchWriter;
use crate::format::{append_value, decode_value};
use crate::id::ActorId;
use crate::turn::{
    Behavior, Group, Messages, Pacing, Placement, SaveFormat, Timer, TurnContext, Vote,
};

/// Combines two or more encoded values, which are in the order of their contributors' keys.
pub type CombineFunction = dyn Fn(&[&[u8]]) -> Result<Vec<u8>, String> + Send + Sync;

struct Reducer {
    setup: Option<ReducerSetup>,
    /// The length of the saved `setup`, which never changes.
    saved_length: Option<usize>,
    combine: Arc<CombineFunction>,
}

pub fn build_reducer_group(groups: ReductionGroups, combine: Arc<CombineFunction>) -> Group {
    let load = move |_, state: Option<&[u8]>| -> Result<Box<dyn Behavior>, String> {
        let (setup, saved_length) = (state.map(decode_setup).transpose()?, state.map(<[u8]>::len));
        Ok(Box::new(Reducer { setup, saved_length, combine: combine.clone() }))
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
            let setup = decode_setup(message.payload)?;
            match &self.setup {
                None => self.setup.insert(setup).start_steps(context)?,
                Some(old_setup) if *old_setup == setup => {}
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
        self.setup.as_ref().ok_or("a reducer has a timer and no setup")?.start_steps(context)
    }

    fn handle_step(
        &mut self,
        context: &mut TurnContext,
        votes: &mut Messages<'_>,
    ) -> Result<(), String> {
        let setup = self.setup.as_ref().ok_or("a reducer has voters and no setup")?;
        let mut values = Vec::with_capacity(setup.voter_keys.len());
        for message in votes {
            values.extend(Vote::decode(message.payload).map_err(|error| error.to_string())?.value);
        }
        match values[..] {
            [] => setup.send_result(context, None),
            [value] => setup.send_result(context, Some(value)),
            _ => setup.send_result(context, Some(&(self.combine)(&values)?)),
        }
    }

    fn save_state(&mut self, buffer: &mut Vec<u8>) -> Result<SaveFormat, String> {
        if let Some(length) = self.saved_length {
            PatchWriter::new(buffer, length).finish();
            return Ok(SaveFormat::Patches);
        }
        append_value(buffer, self.setup.as_ref().ok_or("a reducer is saved before its setup")?);
        self.saved_length = Some(buffer.len());
        Ok(SaveFormat::Whole)
    }
}

impl ReducerSetup {
    fn start_steps(&self, context: &mut TurnContext) -> Result<(), String> {
        let key = *self.recipient_keys.first().ok_or("a reducer has no recipient")?;
        let recipient = ActorId { group: self.recipient_group, key };
        if context.is_awaiting_graph(recipient.group) {
            context.set_paced_timer(0, 0, Pacing::Recipient(recipient));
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
        let (keys, mut result) = (self.recipient_keys.iter().copied(), Ok(()));
        let step = context.get_step().filter(|_| self.delay == 0);
        context.send_vote(self.recipient_group, keys, step, value, |recipient, error| {
            result = Err(format!("cannot send the result of a reduction to {recipient}: {error}"));
        });
        result
    }
}

fn decode_setup(bytes: &[u8]) -> Result<ReducerSetup, String> {
    decode_value(bytes).map_err(|error| format!("invalid setup of a reducer: {error}"))
}
