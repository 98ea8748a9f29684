//! A durable counter for each key. This program is the node and its administration tool.
//! `docs/actors.md` shows how to run it, and `counter_client.rs` sends to it.

use seqmail::{Actor, ActorId, App, Context, ReplyTo};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct Counter {
    pub total: u64,
}

impl Actor for Counter {
    const GROUP: u16 = 1;
    type Message = (u64, ReplyTo<u64>);

    fn create(_key: u64) -> Self {
        Self { total: 0 }
    }

    fn handle(
        &mut self,
        context: &mut Context,
        sender: ActorId,
        &(amount, reply_to): &Self::Message,
    ) {
        self.total += amount;
        if let Err(refusal) = context.reply(reply_to, &self.total) {
            eprintln!("no reply to {sender}: {refusal}");
        }
    }
}

pub fn build_app() -> App {
    App::new("counter", "1").register::<Counter>()
}

fn main() -> std::process::ExitCode {
    seqmail_cli::run(build_app())
}
