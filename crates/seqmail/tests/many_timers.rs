//! One actor with many timers.

use std::time::{Duration, UNIX_EPOCH};

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Client, Context, Timer};
use serde::{Deserialize, Serialize};

const TIMER_COUNT: u32 = 20_000;

#[derive(Default, Serialize, Deserialize)]
struct Scheduler {
    fired_count: u32,
    misordered_count: u32,
}

impl Actor for Scheduler {
    const GROUP: u16 = 1;
    type Message = ();

    fn create(_: u64) -> Self {
        Self::default()
    }

    /// The timers fire by descending id: two at a time are due together, and keep their order.
    fn handle(&mut self, context: &mut Context, _: ActorId, (): &()) {
        for id in (0..TIMER_COUNT).rev() {
            let due = UNIX_EPOCH + Duration::from_secs((TIMER_COUNT - id / 2).into());
            match id % 3 {
                0 => context.set_paced_timer_at(id, due),
                _ => context.set_timer_at(id, due),
            }
        }
    }

    fn handle_timer(&mut self, _: &mut Context, timer: Timer) {
        self.fired_count += 1;
        self.misordered_count += u32::from(timer.id != TIMER_COUNT - self.fired_count);
    }
}

fn count_sent_bytes(client: &Client) -> u64 {
    let nodes = client.get_status().unwrap().nodes.into_iter().flat_map(|node| node.status);
    nodes.map(|node| node.link_traffic.total_bytes).sum()
}

#[test]
fn timers_fire_in_order_and_each_is_replicated_a_few_times() {
    let cluster = TestCluster::start(App::new("timers", 1).register::<Scheduler>());
    let (client, address) = (cluster.connect("driver"), Address::<Scheduler>::new(0));
    client.send(address, &()).unwrap();
    let scheduler = wait_until("every timer has fired", || {
        client.read(address).unwrap().filter(|scheduler| scheduler.fired_count >= TIMER_COUNT)
    });
    assert_eq!((scheduler.fired_count, scheduler.misordered_count), (TIMER_COUNT, 0));
    assert_eq!(client.inspect(address).unwrap().unwrap().timers, []);
    // A record that listed the remaining timers would average 100 KB.
    let bytes_per_timer = count_sent_bytes(&client) / u64::from(TIMER_COUNT);
    assert!(bytes_per_timer < 1000, "{bytes_per_timer} bytes for each timer");
}
