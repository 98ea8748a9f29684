//! Typed actor addresses.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::marker::PhantomData;

use seqmail_core::id::ActorId;
use serde::{Deserialize, Serialize};

use crate::Actor;

/// The address of the actor of type `A` with one key. It is stable for the life of the cluster,
/// and the actor is created by its first message.
#[derive(Serialize, Deserialize)]
#[serde(transparent, bound = "")]
pub struct Address<A> {
    key: u64,
    #[serde(skip)]
    actor_type: PhantomData<fn() -> A>,
}

impl<A> Address<A> {
    #[inline]
    pub const fn new(key: u64) -> Self {
        Self { key, actor_type: PhantomData }
    }

    #[inline]
    pub const fn get_key(self) -> u64 {
        self.key
    }
}

impl<A: Actor> Address<A> {
    /// Returns `None` unless `actor`, such as the sender of a message, has type `A`.
    #[inline]
    pub fn from_id(actor: ActorId) -> Option<Self> {
        (actor.group == A::GROUP).then_some(Self::new(actor.key))
    }
}

impl<A: Actor> From<Address<A>> for ActorId {
    #[inline]
    fn from(address: Address<A>) -> Self {
        Self { group: A::GROUP, key: address.key }
    }
}

// Derived implementations would require the same traits of `A`.

impl<A> Clone for Address<A> {
    fn clone(&self) -> Self {
        *self
    }
}

impl<A> Copy for Address<A> {}

impl<A> PartialEq for Address<A> {
    fn eq(&self, other: &Self) -> bool {
        self.key == other.key
    }
}

impl<A> Eq for Address<A> {}

impl<A> PartialOrd for Address<A> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<A> Ord for Address<A> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.key.cmp(&other.key)
    }
}

impl<A> Hash for Address<A> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.key.hash(hasher);
    }
}

impl<A> fmt::Debug for Address<A> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Address<{}>({})", std::any::type_name::<A>(), self.key)
    }
}
