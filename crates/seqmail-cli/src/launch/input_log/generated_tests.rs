//! Runs seeded hooks with threads through drivers that are killed at any point.
//!
//! The model cluster accepts any prefix of each recipient's synced messages, and may go back to an
//! earlier state, as `--abandon` does. Every live call returns a new value.

use std::collections::VecDeque;

use fastrand::Rng;
use tempfile::tempdir;

use super::tests::{Worker, get_actor};
use super::*;

const TASK_COUNT: usize = 4;
/// Task `n` sends to the actors `2 * n` and `2 * n + 1`.
const ACTOR_COUNT: usize = 2 * TASK_COUNT;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Send(usize),
    Call {
        kind: CallKind,
        has_key: bool,
    },
    Request(usize),
    /// Only in task 0, which is the hook's thread. The other tasks run in a pool.
    Submit(usize),
    Join(usize),
}

/// A task and the index of one of its steps.
type StepId = (usize, usize);

/// What the cluster has accepted, and what a driver may therefore assume.
#[derive(Clone, Default)]
struct Cluster {
    payloads: [Vec<u64>; ACTOR_COUNT],
    /// The results of the calls that ended before an accepted message was supplied.
    fixed_results: HashMap<StepId, u64>,
}

#[derive(Clone, Copy, Default)]
struct TaskState {
    next_index: usize,
    /// Of the results so far. Each message carries it.
    digest: u64,
    is_awaiting_reply: bool,
}

struct Driver<'a> {
    tasks: &'a [Vec<Step>],
    log: Option<InputLog>,
    states: [TaskState; TASK_COUNT],
    workers: Vec<(Worker, Option<usize>)>,
    queue: VecDeque<usize>,
    open_waits: HashMap<usize, LiveCall>,
    results: HashMap<StepId, u64>,
    sent_counts: [usize; ACTOR_COUNT],
    /// The new messages that are not accepted yet, each with the results before it.
    pending: [VecDeque<(u64, HashMap<StepId, u64>)>; ACTOR_COUNT],
}

fn generate_tasks(random: &mut Rng) -> Vec<Vec<Step>> {
    let generate_step = |random: &mut Rng, task: usize| {
        let (actor, has_key) = (2 * task + random.usize(..2), task > 0 || random.u8(..4) == 0);
        match random.u8(..7) {
            0 => Step::Call { kind: CallKind::Read, has_key },
            1 => Step::Call { kind: CallKind::Record, has_key },
            2 => Step::Call { kind: CallKind::Wait, has_key },
            3 => Step::Request(actor),
            _ => Step::Send(actor),
        }
    };
    let mut tasks: Vec<Vec<_>> = (0..TASK_COUNT)
        .map(|task| (0..random.usize(..12)).map(|_| generate_step(random, task)).collect())
        .collect();
    for task in 1..TASK_COUNT {
        let submit_index = random.usize(..=tasks[0].len());
        tasks[0].insert(submit_index, Step::Submit(task));
        let join_index = random.usize(submit_index + 1..=tasks[0].len());
        tasks[0].insert(join_index, Step::Join(task));
    }
    tasks
}

impl<'a> Driver<'a> {
    fn start(directory: &Path, tasks: &'a [Vec<Step>], size: usize, cluster: &Cluster) -> Self {
        let counts = (0..).map(get_actor).zip(cluster.payloads.iter().map(|it| it.len() as u64));
        let log = InputLog::open(directory, &Writer::default(), &counts.collect(), <_>::default());
        Self {
            tasks,
            log: Some(log.unwrap()),
            states: Default::default(),
            workers: (0..size).map(|_| (Worker::start(), None)).collect(),
            queue: VecDeque::new(),
            open_waits: HashMap::new(),
            results: HashMap::new(),
            sent_counts: Default::default(),
            pending: Default::default(),
        }
    }

    fn is_done(&self, task: usize) -> bool {
        self.states[task].next_index == self.tasks[task].len()
    }

    /// Runs a step of one thread, or lets the cluster accept a message.
    fn advance(&mut self, random: &mut Rng, cluster: &mut Cluster) {
        let index = random.usize(..self.workers.len() + 2);
        if index == self.workers.len() {
            self.accept_message(random.usize(..ACTOR_COUNT), cluster);
        } else if index > self.workers.len() {
            self.run_step(0, random, cluster);
        } else if let Some(task) = self.workers[index].1.filter(|task| !self.is_done(*task)) {
            self.run_step(task, random, cluster);
        } else {
            self.workers[index].1 = self.queue.pop_front();
        }
    }

    fn accept_message(&mut self, actor: usize, cluster: &mut Cluster) {
        let log = self.log.as_mut().unwrap();
        if log.replay.is_complete()
            && let Some((payload, results)) = self.pending[actor].pop_front()
        {
            log.sync_file().unwrap();
            cluster.payloads[actor].push(payload);
            cluster.fixed_results.extend(results);
        }
    }

    fn call_log<T: Send + 'static>(
        &mut self,
        task: usize,
        call: impl FnOnce(&mut InputLog) -> Result<T> + Send + 'static,
    ) -> T {
        let mut log = self.log.take().unwrap();
        let run = move || (call(&mut log), log);
        let (result, log) = match self.workers.iter().find(|(_, own)| *own == Some(task)) {
            Some((worker, _)) => worker.run(run),
            None => run(),
        };
        self.log = Some(log);
        result.expect("an unchanged hook is never refused")
    }

    fn run_step(&mut self, task: usize, random: &mut Rng, cluster: &mut Cluster) {
        let index = self.states[task].next_index;
        let Some(&step) = self.tasks[task].get(index) else { return };
        let has_ended = match step {
            Step::Submit(other) => {
                self.queue.push_back(other);
                true
            }
            Step::Join(other) => self.is_done(other),
            Step::Send(actor) => self.send_message(task, actor, cluster),
            Step::Request(actor) => self.run_request(task, actor, cluster),
            Step::Call { kind, has_key } => {
                let key = has_key.then(|| format!("{task}.{index}"));
                let result = match kind {
                    CallKind::Wait => self.run_wait((task, index), key, cluster),
                    _ => Some(self.run_call(task, kind, key, random.u64(..))),
                };
                result.inspect(|&value| self.add_result((task, index), value, cluster)).is_some()
            }
        };
        self.states[task].next_index += usize::from(has_ended);
    }

    fn add_result(&mut self, id: StepId, value: u64, cluster: &Cluster) {
        let expected = cluster.fixed_results.get(&id);
        assert!(expected.is_none_or(|expected| *expected == value), "{id:?} has another result");
        self.results.insert(id, value);
        let digest = &mut self.states[id.0].digest;
        *digest = digest.wrapping_mul(31).wrapping_add(value);
    }

    /// Returns false while the message must wait.
    fn send_message(&mut self, task: usize, actor: usize, cluster: &Cluster) -> bool {
        let recipient = get_actor(actor as u64);
        if !self.call_log(task, move |log| log.check_send(recipient, Duration::ZERO, Duration::MAX))
        {
            return false;
        }
        let payload = self.states[task].digest;
        self.call_log(task, move |log| log.add_message(recipient, &payload.to_le_bytes()));
        match cluster.payloads[actor].get(self.sent_counts[actor]) {
            Some(accepted) => assert_eq!(payload, *accepted),
            None => self.pending[actor].push_back((payload, self.results.clone())),
        }
        self.sent_counts[actor] += 1;
        true
    }

    fn run_request(&mut self, task: usize, actor: usize, cluster: &Cluster) -> bool {
        let is_live = self.states[task].is_awaiting_reply && !self.pending[actor].is_empty();
        if !self.call_log(task, move |log| log.check_wait("run.request", is_live))
            || (!self.states[task].is_awaiting_reply && !self.send_message(task, actor, cluster))
        {
            return false;
        }
        let has_reply = self.states[task].is_awaiting_reply && !is_live;
        self.states[task].is_awaiting_reply = !has_reply;
        has_reply
    }

    fn run_call(&mut self, task: usize, kind: CallKind, key: Option<String>, live: u64) -> u64 {
        self.call_log(task, move |log| match log.start_call(kind, key.as_deref(), b"")? {
            Ok(result) => Ok(u64::from_le_bytes(result.unwrap().try_into().unwrap())),
            Err(call) => {
                log.record_result(call, Ok(&live.to_le_bytes()));
                Ok(live)
            }
        })
    }

    /// Returns `None` while it is open. Its condition holds once all input so far is accepted.
    fn run_wait(&mut self, id: StepId, key: Option<String>, cluster: &Cluster) -> Option<u64> {
        let (task, has_ended) = (id.0, cluster.fixed_results.contains_key(&id));
        if !self.open_waits.contains_key(&task) {
            let wait = self.call_log(task, move |log| log.start_wait(key.as_deref()));
            assert_eq!(wait.is_ok(), has_ended, "whether the wait {id:?} is skipped");
            let Err(wait) = wait else { return Some(0) };
            self.open_waits.insert(task, wait);
        }
        let may_poll = self.call_log(task, |log| log.check_wait("run.wait_until", true));
        if !may_poll || self.pending.iter().any(|messages| !messages.is_empty()) {
            return None;
        }
        let wait = self.open_waits.remove(&task)?;
        self.call_log(task, |log| {
            log.record_result(wait, Ok(&[]));
            Ok(Some(0))
        })
    }
}

fn run_seed(seed: u64) {
    const MAX_STEP_COUNT: usize = 100_000;
    let (mut random, directory) = (Rng::with_seed(seed), tempdir().unwrap());
    let (tasks, pool_size) = (generate_tasks(&mut random), random.usize(1..TASK_COUNT));
    let (mut cluster, mut checkpoint) = (Cluster::default(), Cluster::default());
    for _ in 0..random.usize(1..6) {
        let mut driver = Driver::start(directory.path(), &tasks, pool_size, &cluster);
        for _ in 0..random.usize(..400) {
            driver.advance(&mut random, &mut cluster);
            if random.u8(..100) == 0 {
                checkpoint = cluster.clone();
            }
        }
        if random.bool() {
            driver.log.unwrap().sync_file().unwrap();
        }
        if random.u8(..4) == 0 {
            cluster = checkpoint.clone();
        }
    }
    let mut driver = Driver::start(directory.path(), &tasks, pool_size, &cluster);
    let has_ended = (0..MAX_STEP_COUNT).any(|_| {
        driver.advance(&mut random, &mut cluster);
        driver.is_done(0) && driver.pending.iter().all(VecDeque::is_empty)
    });
    assert!(has_ended, "the replay has stalled");
    assert_eq!(cluster.payloads.each_ref().map(Vec::len), driver.sent_counts);
    driver.log.unwrap().check_entries_used().unwrap();
}

/// `SEQMAIL_HOOK_SEEDS` sets the number of seeds.
#[test]
fn generated_hook_gets_the_results_that_precede_accepted_input() {
    let seed_count = std::env::var("SEQMAIL_HOOK_SEEDS").map_or(200, |text| text.parse().unwrap());
    for seed in 0..seed_count {
        assert!(std::panic::catch_unwind(|| run_seed(seed)).is_ok(), "seed {seed} has failed");
    }
}
