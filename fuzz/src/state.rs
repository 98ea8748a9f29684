//! An actor's saved state, with its tracked buffers and event-sourced values.

use seqmail::{
    Actor, ActorId, App, Context, EventFunction, EventSourced, TrackedBuffer, load_state,
};
use serde::{Deserialize, Serialize};

/// Loads the input as a state, also behind enough bytes for large buffers, and saves what loads.
pub fn fuzz_saved_state(input: &[u8]) {
    let application = App::new("fuzz", 1).register::<Model>().build_application();
    for bytes in [input, &[&[0; 4096], input].concat()] {
        drop(load_state::<Vec<EventSourced<Fill>>>(bytes));
        if let Ok(mut behavior) = (application.groups[&Model::GROUP].load)(0, Some(bytes)) {
            for _ in 0..2 {
                behavior.save_state(&mut Vec::new()).expect("a state that loads can be saved");
            }
        }
    }
}

struct Fill;

impl EventFunction for Fill {
    type Element = u16;
    type Event = u16;

    fn apply_event(value: &mut [u16], event: &u16) {
        value.fill(*event);
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Model(Vec<TrackedBuffer<u16>>);

impl Actor for Model {
    const GROUP: u16 = 1;
    type Message = ();

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, (): &()) {}
}
