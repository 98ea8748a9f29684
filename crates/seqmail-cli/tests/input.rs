//! `Run::send` supplies each input once, however often the hook runs.

use seqmail::testing::{TestCluster, wait_until};
use seqmail::{Actor, ActorId, Address, App, Context, Limits, ReplyTo};
use seqmail_cli::{Config, Run};
use serde::{Deserialize, Serialize};

const RECORDER: Address<Recorder> = Address::new(0);

#[derive(Default, Serialize, Deserialize)]
struct Recorder(Vec<u32>);

impl Actor for Recorder {
    const GROUP: u16 = 1;
    type Message = u32;

    fn create(_: u64) -> Self {
        Self::default()
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, value: &u32) {
        self.0.push(*value);
    }
}

/// Adds to its total, emits the total as it was before, and replies with the new one.
#[derive(Serialize, Deserialize)]
struct Adder(u32);

impl Actor for Adder {
    const GROUP: u16 = 2;
    type Message = (u32, ReplyTo<u32>);

    fn create(_: u64) -> Self {
        Self(0)
    }

    fn handle(&mut self, context: &mut Context, _: ActorId, &(value, reply_to): &Self::Message) {
        context.emit(Run::INPUT_NAME, &self.0).unwrap();
        self.0 += value;
        context.reply(reply_to, &self.0).unwrap();
    }
}

fn start_cluster() -> TestCluster {
    // The input does not fit, so it has to wait for room.
    let limits = Limits { shard_outbox_bytes: 4096, ..Limits::default() };
    TestCluster::start_with_limits(
        App::new("input", 1).register::<Recorder>().register::<Adder>(),
        limits,
    )
}

fn connect(cluster: &TestCluster) -> Run {
    Run::connect(&cluster.file, &cluster.app, Config::default(), "unused".into()).unwrap()
}

#[test]
fn runs_that_are_replaced_with_sends_in_flight_add_up_to_one_sequence() {
    let cluster = start_cluster();
    let runs = [100, 400, 1500, 2000].map(|count| {
        let run = connect(&cluster);
        (0..count).for_each(|value| run.send(RECORDER, &value).unwrap());
        run
    });
    runs[3].close_input().unwrap();
    let values = wait_until("the last input is handled", || {
        let Recorder(values) = runs[3].get_client().read(RECORDER).unwrap()?;
        values.contains(&1999).then_some(values)
    });
    assert_eq!(values, (0..2000).collect::<Vec<_>>());
    assert!(runs[0].send(RECORDER, &100).and_then(|()| runs[0].close_input()).is_err());
    let error = runs[3].send(RECORDER, &2000).unwrap_err();
    assert_eq!(error.to_string(), "only the input hook can send input");
}

#[test]
fn wait_is_skipped_only_before_accepted_input() {
    let cluster = start_cluster();
    let count_waits = || {
        let (run, mut wait_count) = (connect(&cluster), 0);
        for value in 0..3 {
            run.send(RECORDER, &value).unwrap();
            run.wait_until(|| {
                wait_count += 1;
                Ok(true)
            })
            .unwrap();
        }
        wait_count
    };
    assert_eq!([count_waits(), count_waits()], [3, 1]);
}

#[test]
fn request_is_handled_once_and_every_run_gets_its_reply() {
    let cluster = start_cluster();
    for request_count in [2, 5, 5] {
        let (run, mut total) = (connect(&cluster), 0);
        for index in 1..=request_count {
            let (previous, value) = (total, run.record(|| Ok(total + 1)).unwrap());
            total = run.request(Address::<Adder>::new(0), |reply_to| (value, reply_to)).unwrap();
            assert_eq!(total, 2_u32.pow(index) - 1);
            assert_eq!(run.receive().unwrap().decode::<u32>(), Ok(previous));
        }
    }
}

#[test]
fn refusal_fails_every_later_send() {
    let cluster = start_cluster();
    let run = connect(&cluster);
    run.send_to(ActorId { group: 9, key: 0 }, &0_u32).unwrap();
    for result in [run.wait_until(|| Ok(true)), run.send(RECORDER, &0), run.close_input()] {
        let error = result.unwrap_err().to_string();
        assert!(error.contains("actor 9/0") && error.contains("no group 9"), "{error}");
    }
}

#[test]
fn client_of_the_hooks_refuses_sends_that_would_be_repeated() {
    let cluster = start_cluster();
    let error = connect(&cluster).get_client().send(RECORDER, &1).unwrap_err().to_string();
    assert!(error.contains("use run.send"), "{error}");
}
