//! Reductions and broadcasts over many step actors.

use std::any::type_name;
use std::sync::Arc;

use seqmail_core::id::{ActorId, GroupId};
use seqmail_core::reduction::{
    CombineFunction, ReducerState, ReductionError, ReductionGroups, get_distributor_key,
};
use seqmail_core::turn::SchemaKind;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::context::expect_encoded;
use crate::overflow_checks::catch_expected_panic;
use crate::schema::iter_samples;
use crate::{
    Actor, App, Backlog, CodecError, Context, Payload, Queue, Schema, SendError, StartError,
    StartSends, StepActor,
};

/// Combines one value of each contributor in each step, and gives every recipient the result.
/// Register it with [`App::register_reduction`](crate::App::register_reduction).
///
/// The values of each block of 256 keys are combined in key order, and then the blocks' results. The
/// result therefore does not depend on placement, cluster size or faults.
pub trait Reduction: 'static {
    /// Like [`Actor::GROUP`], for the actors that the runtime uses to combine the values.
    const GROUP: u16;

    /// If `Value` has an integer, the program and its dependencies must be built with
    /// `overflow-checks = true`, since `+` would otherwise wrap around without an error. Set this to
    /// `false` if `combine` cannot overflow, or uses only methods such as `checked_add`.
    const REQUIRES_OVERFLOW_CHECKS: bool = true;

    type Contributor: Actor;
    type Recipient: StepActor;
    type Value: Serialize + DeserializeOwned;

    /// Must be deterministic, and associative apart from rounding. The default is for a *broadcast*,
    /// in which at most one contributor has a value in each step.
    ///
    /// A panic, as at an overflow, suspends the reducer.
    fn combine(left: Self::Value, right: Self::Value) -> Self::Value {
        let _ = (left, right);
        panic!("{}", describe_missing_combine::<Self>())
    }

    /// Returns the voter that the recipient `key` must name in [`Context::set_voters`].
    fn get_voter(key: u64) -> ActorId {
        ActorId { group: Self::GROUP, key: get_distributor_key(key) }
    }
}

/// The members and the delay of a reduction, for `Client::start_reduction`.
pub struct ReductionPlan {
    messages: Vec<(ActorId, Vec<u8>)>,
}

impl ReductionPlan {
    /// Step `n + delay` of each recipient gets the result of the contributors' step `n`.
    pub fn new<R: Reduction>(
        contributor_keys: impl IntoIterator<Item = u64>,
        recipient_keys: impl IntoIterator<Item = u64>,
        delay: u64,
    ) -> Result<Self, ReductionError> {
        Self::for_groups(get_groups::<R>(), contributor_keys, recipient_keys, delay, None)
    }

    /// Like [`ReductionPlan::new`], for a reduction through which actors with keys below `key_limit`
    /// [join](Context::join), [leave](Context::leave) and [connect](Context::connect).
    pub fn with_key_limit<R: Reduction>(
        contributor_keys: impl IntoIterator<Item = u64>,
        recipient_keys: impl IntoIterator<Item = u64>,
        delay: u64,
        key_limit: u64,
    ) -> Result<Self, ReductionError> {
        Self::for_groups(
            get_groups::<R>(),
            contributor_keys,
            recipient_keys,
            delay,
            Some(key_limit),
        )
    }

    /// Like [`ReductionPlan::new`], for a reduction that is defined at run time.
    pub fn for_groups(
        groups: ReductionGroups,
        contributor_keys: impl IntoIterator<Item = u64>,
        recipient_keys: impl IntoIterator<Item = u64>,
        delay: u64,
        key_limit: Option<u64>,
    ) -> Result<Self, ReductionError> {
        let reducers = match key_limit {
            Some(limit) => {
                groups.plan_rewirable_reducers(contributor_keys, recipient_keys, delay, limit)?
            }
            None => (groups.plan_reducers(contributor_keys, recipient_keys, delay)?.into_iter())
                .map(|(id, setup)| (id, ReducerState::Fixed(setup)))
                .collect(),
        };
        let encode = |(id, state): (_, ReducerState)| {
            let mut payload = Vec::new();
            state.write_to(&mut payload);
            (id, payload)
        };
        Ok(Self { messages: reducers.into_iter().map(encode).collect() })
    }

    /// Iterates over the recipient and the payload of each message that starts the reduction.
    pub fn iter_messages(&self) -> impl Iterator<Item = (ActorId, &[u8])> {
        self.messages.iter().map(|(recipient, payload)| (*recipient, &payload[..]))
    }
}

impl crate::Client {
    /// Starts a reduction at step 0. After any failure, repeat the call: a reducer ignores a second
    /// start with the same plan.
    pub fn start_reduction(&self, plan: &ReductionPlan) -> Result<(), StartError> {
        let mut sends = StartSends::new(self);
        plan.iter_messages().try_for_each(|(id, payload)| sends.start_send(id, payload))?;
        Ok(sends.wait_for_all()?)
    }
}

impl App {
    /// Describes a contribution that the results lack, if the cut of `measure_backlog` has one.
    /// Only a cut shows that for a block of keys without any member.
    #[doc(hidden)]
    pub fn find_omitted_contribution<E>(
        &self,
        measure_backlog: impl FnOnce() -> Result<Backlog, E>,
    ) -> Result<Option<String>, E> {
        if !self.has_reductions() {
            return Ok(None);
        }
        let queue = measure_backlog()?.omitted_contributions.first().copied();
        Ok(queue.map(|queue| self.describe_stray_contribution(queue)))
    }

    #[doc(hidden)]
    pub fn describe_stray_contribution(&self, Queue { sender, recipient, .. }: Queue) -> String {
        let [sender, recipient] = [sender, recipient].map(|id| self.format_address(id));
        format!(
            "actor {sender} has contributed to {recipient}, but is not a contributor in \
             `start_reduction`, so the results lack its values"
        )
    }
}

impl Context<'_> {
    /// Sends `R` the running actor's value for this step, or `None` to abstain. Each contributor
    /// calls it once in every step, and no other actor may. An actor without steps contributes to steps 0, 1, 2 and so on.
    #[inline]
    pub fn contribute<R: Reduction>(&mut self, value: Option<&R::Value>) -> Result<(), SendError> {
        let Some(value) = value else { return self.contribute_to(R::GROUP, None) };
        expect_encoded(value.encode_with(|bytes| self.contribute_to(R::GROUP, Some(bytes))))
    }

    /// Like [`Context::contribute`], with an encoded value for the reduction `group`.
    #[inline]
    pub fn contribute_to(&mut self, group: GroupId, value: Option<&[u8]>) -> Result<(), SendError> {
        self.check_kind(group, true).inspect_err(|error| self.turn.count_refusals(*error, 1))?;
        self.turn.contribute(group, value)
    }

    /// Returns the result of `R` for the running step. It is `None` in the first `delay` steps, and
    /// if every contributor has abstained. The turn fails unless it is a step that has `R` as a voter.
    #[inline]
    pub fn get_result<R: Reduction>(&self) -> Option<R::Value> {
        let bytes = self.get_encoded_result(R::GROUP);
        expect_encoded(bytes.and_then(|bytes| bytes.map(R::Value::decode).transpose()))
    }

    /// Like [`Context::get_result`], with the encoded result of the reduction `group`.
    #[inline]
    pub fn get_encoded_result(&self, group: GroupId) -> Result<Option<&[u8]>, CodecError> {
        self.turn.get_result(group).ok_or_else(|| describe_missing_result(group))
    }
}

#[cold]
pub(crate) fn describe_missing_result(group: GroupId) -> CodecError {
    CodecError::new(format!(
        "the turn has no result of the reduction with group {group}: name the reduction in \
         set_voters, and read its result in a step"
    ))
}

pub(crate) fn get_groups<R: Reduction>() -> ReductionGroups {
    let (contributors, recipients) = (R::Contributor::GROUP, R::Recipient::GROUP);
    ReductionGroups { reducers: R::GROUP, contributors, recipients }
}

fn describe_missing_combine<R: ?Sized>() -> String {
    format!("{} got two values in one step, and has no combine function", type_name::<R>())
}

/// Fails if an integer of `R` could wrap around without an error. `schema` is that of its value.
pub(crate) fn check_overflow_setting<R: Reduction>(
    schema: &Schema,
    has_overflow_checks: fn() -> bool,
) -> Result<(), String> {
    if !R::REQUIRES_OVERFLOW_CHECKS
        || !may_have_integer(schema)
        || has_overflow_checks()
        || is_broadcast::<R>(schema)
    {
        return Ok(());
    }
    Err(format!(
        "the reduction {} combines integers, and this build would let them wrap around without an \
         error. Set this in the workspace's Cargo.toml, for all packages:\n\n\
         [profile.release]\noverflow-checks = true\n\n\
         If its `combine` cannot overflow, or uses only methods such as `checked_add` or \
         `wrapping_add`, you may set `const REQUIRES_OVERFLOW_CHECKS: bool = false` instead",
        type_name::<R>()
    ))
}

fn may_have_integer(schema: &Schema) -> bool {
    schema.nodes.iter().any(|node| {
        matches!(&node.kind, SchemaKind::Scalar(name) if name.starts_with(['i', 'u']))
            || node.members.iter().any(|member| member.node_index.is_none())
    })
}

/// Returns whether `R` has the default `combine`, which only a call shows.
fn is_broadcast<R: Reduction>(schema: &Schema) -> bool {
    iter_samples(schema).any(|sample| {
        let panic = catch_expected_panic(|| combine_values::<R>(&[&sample, &sample])).err();
        panic.is_some_and(|it| it.downcast_ref() == Some(&describe_missing_combine::<R>()))
    })
}

pub(crate) fn build_combine_function<R: Reduction>() -> Arc<CombineFunction> {
    Arc::new(|values| combine_values::<R>(values).map_err(|error| error.to_string()))
}

fn combine_values<R: Reduction>(values: &[&[u8]]) -> Result<Vec<u8>, CodecError> {
    let add_value = |result, bytes: &&[u8]| Ok(R::combine(result, R::Value::decode(bytes)?));
    let result = values[1..].iter().try_fold(R::Value::decode(values[0])?, add_value);
    result.and_then(|result| result.encode_with(<[u8]>::to_vec))
}

#[cfg(test)]
mod tests {
    use std::marker::PhantomData;

    use serde::Deserialize;

    use super::*;
    use crate::Votes;

    #[derive(Serialize, Deserialize)]
    struct Cell;

    impl Actor for Cell {
        const GROUP: u16 = 1;
        type Message = ();

        fn create(_: u64) -> Self {
            Self
        }

        fn handle(&mut self, _: &mut Context, _: ActorId, (): &()) {}
    }

    impl StepActor for Cell {
        type Vote = ();

        fn handle_step(&mut self, _: &mut Context, _: &mut Votes<'_, ()>) {}
    }

    struct First<T, const REQUIRES_CHECKS: bool = true>(PhantomData<T>);

    impl<T: Serialize + DeserializeOwned + 'static, const REQUIRES_CHECKS: bool> Reduction
        for First<T, REQUIRES_CHECKS>
    {
        const GROUP: u16 = 2;
        const REQUIRES_OVERFLOW_CHECKS: bool = REQUIRES_CHECKS;
        type Contributor = Cell;
        type Recipient = Cell;
        type Value = T;

        fn combine(left: T, _: T) -> T {
            left
        }
    }

    struct Broadcast;

    impl Reduction for Broadcast {
        const GROUP: u16 = 2;
        type Contributor = Cell;
        type Recipient = Cell;
        type Value = (std::num::NonZeroU32, Vec<i64>);
    }

    fn is_accepted<R: Reduction>(has_overflow_checks: fn() -> bool) -> bool {
        let schema = R::Value::trace_payload_schema().unwrap();
        check_overflow_setting::<R>(&schema, has_overflow_checks).is_ok()
    }

    #[test]
    fn combining_integers_requires_overflow_checks_or_a_declaration() {
        type SparseCounts = Vec<(char, u16)>;
        assert!(!is_accepted::<First<SparseCounts>>(|| false));
        assert!(!is_accepted::<First<(f32, Option<i128>)>>(|| false));
        assert!(is_accepted::<First<SparseCounts>>(|| true));
        assert!(is_accepted::<First<SparseCounts, false>>(|| false));
        assert!(is_accepted::<First<(Vec<f32>, String, bool)>>(|| false));
        assert!(is_accepted::<Broadcast>(|| false));
    }
}
