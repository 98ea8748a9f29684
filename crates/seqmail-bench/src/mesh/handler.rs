//! The choice between per-actor and batch handlers. Both do the same work for each vote.

use seqmail::{
    Actor, ActorId, Batch, CodecError, Context, Placement, State, StepActor, Timer, Votes,
};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Handler {
    /// One call for each turn
    #[default]
    Actor,
    /// One call for the turns of many actors
    Batch,
}

impl Handler {
    /// Returns the group that runs the logic of `A` with this kind of handler.
    pub const fn get_group<A: Actor>(self) -> u16 {
        A::GROUP + 16 * self as u16
    }
}

/// Runs `A`, which must send to the group of its context, in batches.
pub struct Batched<A>(A);

impl<A: Actor> Actor for Batched<A> {
    const GROUP: u16 = Handler::Batch.get_group::<A>();
    const PLACEMENT: Placement = A::PLACEMENT;
    const SHOULD_VERIFY_EVERY_SAVE: bool = A::SHOULD_VERIFY_EVERY_SAVE;
    const MAX_BATCH_TURNS: Option<usize> = Some(64);
    type Message = A::Message;

    fn create(key: u64) -> Self {
        Self(A::create(key))
    }

    fn handle(&mut self, context: &mut Context, sender: ActorId, message: &A::Message) {
        self.0.handle(context, sender, message);
    }

    #[inline]
    fn handle_batch(&mut self, context: &mut Context, batch: &mut Batch<'_, A::Message>) {
        self.0.handle_batch(context, batch);
    }

    #[inline]
    fn handle_timer(&mut self, context: &mut Context, timer: Timer) {
        self.0.handle_timer(context, timer);
    }
}

impl<A: StepActor> StepActor for Batched<A> {
    type Vote = A::Vote;

    #[inline]
    fn handle_step(&mut self, context: &mut Context, votes: &mut Votes<'_, A::Vote>) {
        self.0.handle_step(context, votes);
    }
}

impl<A: State> State for Batched<A> {
    #[inline]
    fn save(&self, buffer: &mut Vec<u8>) -> Result<(), CodecError> {
        self.0.save(buffer)
    }

    fn load(bytes: &[u8]) -> Result<Self, CodecError> {
        A::load(bytes).map(Self)
    }

    fn render(&self) -> Result<serde_json::Value, CodecError> {
        self.0.render()
    }
}
