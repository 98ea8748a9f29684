use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::{Arc, Mutex, RwLock};

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use seqmail_core::format::codec::Reader;
use seqmail_core::format::patch::apply_patches;
use serde::{Deserialize, Serialize};

use super::*;
use crate::{Actor, ActorId, Context, Payload};

/// An actor, and the saved form that a node would hold for it.
#[derive(Default)]
struct Host<S> {
    actor: S,
    saver: StateSaver,
    saved: Vec<u8>,
}

impl<S: State + PartialEq> Host<S> {
    fn new(actor: S) -> Self {
        Self { actor, saver: StateSaver::default(), saved: Vec::new() }
    }

    /// Returns the size of the save's output.
    #[track_caller]
    fn save_and_check(&mut self) -> usize {
        let mut output = Vec::new();
        match self.saver.save_state(&self.actor, true, &mut output).unwrap() {
            SaveFormat::Whole => self.saved.clone_from(&output),
            SaveFormat::Patches => {
                apply_patches(&mut self.saved, &mut Reader::new(&output)).unwrap()
            }
        }
        assert!(load_state::<S>(&self.saved).unwrap().0 == self.actor, "the loaded state differs");
        output.len()
    }

    fn reload(&mut self) {
        if !self.saved.is_empty() {
            (self.actor, self.saver) = load_state(&self.saved).unwrap();
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Model {
    name: String,
    layers: Vec<TrackedBuffer<u32>>,
    #[serde(skip)]
    detached: Detached,
}

/// A buffer that an actor holds and does not save.
#[derive(Clone, Debug, Default)]
struct Detached(TrackedBuffer<u32>);

impl PartialEq for Detached {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

fn build_buffer(length: usize, seed: u32) -> TrackedBuffer<u32> {
    (0..length as u32).map(|index| index.wrapping_mul(0x9e37_79b9) ^ seed).collect()
}

fn build_host(lengths: &[usize]) -> Host<Model> {
    let layers = lengths.iter().map(|length| build_buffer(*length, *length as u32)).collect();
    let mut host = Host::new(Model { layers, ..Model::default() });
    host.save_and_check();
    host
}

fn apply_operation(hosts: &mut [Host<Model>; 2], (kind, first, second): (u8, usize, usize)) {
    let [host, other] = hosts;
    let (layers, value) = (&mut host.actor.layers, second as u32);
    let (index, length) = (first % layers.len().max(1), second % [300, 3000, 40_000][second % 3]);
    match kind {
        0..=5 => drop(host.save_and_check()),
        6 => hosts.swap(0, 1),
        7 => host.reload(),
        8 => host.actor.name = "n".repeat(second % 50),
        9 | 10 => layers.insert(index, build_buffer(length, value)),
        _ if layers.is_empty() => {}
        11 => other.actor.layers.push(layers.remove(index)),
        12 => layers[index] = build_buffer(layers[index].len(), value),
        13 => layers.push(layers[index].clone()),
        14 => layers.reverse(),
        15 => drop(layers.remove(index)),
        16 | 17 => layers[index].resize(length, value),
        18 => layers[index].truncate(length),
        19 => layers[index].extend_from_slice(&[value; 7]),
        20 => std::mem::swap(&mut layers[index], &mut host.actor.detached.0),
        21 => {
            if let Some(other_layer) = other.actor.layers.first_mut() {
                std::mem::swap(&mut layers[index], other_layer);
            }
        }
        22..=24 => {
            let mut elements = layers[index].to_vec();
            elements.resize(if kind == 22 { length } else { elements.len() }, value);
            elements
                .iter_mut()
                .rev()
                .step_by(1 + first % 900)
                .for_each(|element| *element ^= value);
            layers[index].assign(&elements);
            assert_eq!(*layers[index], elements);
        }
        _ => {
            let layer = &mut layers[index];
            let start = second % (layer.len() + 1);
            layer.get_range_mut(start..layer.len().min(start + first % 20)).fill(value);
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Default::default() })]

    #[test]
    fn saved_form_follows_any_changes(
        operations in prop::collection::vec((0..30_u8, any::<usize>(), any::<usize>()), 0..200),
    ) {
        let mut hosts = [Host::default(), Host::default()];
        operations.into_iter().for_each(|operation| apply_operation(&mut hosts, operation));
        for host in &mut hosts {
            host.save_and_check();
            let used_bytes: usize = host.actor.layers.iter().map(|layer| 4 * layer.len() + 20).sum();
            prop_assert!(host.saved.len() <= 2 * used_bytes + (65 << 10));
        }
    }

    #[test]
    fn damaged_saved_form_never_panics(distance in 1..60_usize, byte: u8, cut_bytes in 0..3_usize) {
        let mut saved = build_host(&[300, 10, 400]).saved;
        let length = saved.len();
        saved[length - distance] = byte;
        saved.truncate(length - cut_bytes);
        if let Ok((model, _)) = load_state::<Model>(&saved) {
            prop_assert!(model.layers.iter().all(|layer| 4 * layer.len() <= length));
        }
    }
}

#[test]
fn save_costs_what_changed() {
    let mut host = build_host(&[1 << 18, 1 << 18]);
    assert!(host.save_and_check() < 16);
    (0..25).for_each(|index| host.actor.layers[index % 2][index * 9973] += 1);
    host.actor.name = "a longer name".into();
    assert!(host.save_and_check() < 300);
    host.actor.layers.swap(0, 1);
    assert!(host.save_and_check() < 100);
    host.reload();
    host.actor.layers[0][5] = 1;
    assert!(host.save_and_check() < 32);
}

#[test]
fn replacing_a_buffer_does_not_rewrite_the_others() {
    let mut host = build_host(&[1000, 1 << 18, 1000]);
    for round in 0..600 {
        host.actor.layers[round % 2 * 2] = build_buffer(1000 + round % 7, round as u32);
        assert!(host.save_and_check() < 4200);
    }
}

#[test]
fn appending_has_an_amortized_cost() {
    let mut host = build_host(&[1000, 1000]);
    let mut total_bytes = 0;
    for round in 0..1000 {
        host.actor.layers[round % 2].extend_from_slice(&[round as u32; 100]);
        total_bytes += host.save_and_check();
    }
    assert!(total_bytes < 10 * 1000 * 400, "{total_bytes}");
}

#[test]
fn buffer_that_is_saved_twice_or_by_two_actors_stays_correct() {
    let shared = Arc::new(build_buffer(1000, 1));
    let build_state = || BTreeMap::from([(1_u8, shared.clone()), (2, shared.clone())]);
    let mut hosts = [Host::new(build_state()), Host::new(build_state())];
    for index in [0, 0, 1, 0, 1, 1] {
        assert!(hosts[index].save_and_check() >= 4000);
    }
}

fn find_save_error(state: impl State) -> String {
    StateSaver::default().save_state(&state, true, &mut Vec::new()).err().unwrap_or_default()
}

#[test]
fn state_whose_pointers_would_load_with_another_meaning_is_refused() {
    #[derive(Serialize, Deserialize)]
    struct Handle(Rc<Counter>);
    #[derive(Default, Serialize, Deserialize)]
    struct Counter {
        count: RefCell<u64>,
    }
    let (lock, counter) = (Arc::new(Mutex::new(0_u64)), Rc::new(Counter::default()));
    assert!(find_save_error((Some(lock.clone()), vec![lock.clone()])).contains("twice"));
    assert!(find_save_error([(); 2].map(|()| Handle(counter.clone()))).contains("twice"));
    let locks: Arc<[Mutex<u8>]> = Arc::new([Mutex::new(0)]);
    assert!(find_save_error((locks.clone(), vec![locks])).contains("twice"));
    assert!(find_save_error(vec![Rc::downgrade(&counter)]).contains("Weak"));
    let constant = Arc::new(vec![1_u8]);
    let separate_locks = [(); 2].map(|()| Arc::<[Mutex<u8>]>::from([Mutex::new(0)]));
    let dangling = std::rc::Weak::<u8>::new();
    assert_eq!(find_save_error((dangling, constant.clone(), constant, lock, separate_locks)), "");
}

#[test]
fn pointer_directly_inside_a_box_a_lock_or_another_pointer_is_checked() {
    let (lock, constant) = (Arc::new(Mutex::new(0_u64)), Arc::<str>::from("name"));
    let find_sharing_error = |state| find_save_error((lock.clone(), state));
    let no_wrappers = || (None, None, None, None, None);
    for wrappers in [
        (Some(Box::new(lock.clone())), None, None, None, None),
        (None, Some(Mutex::new(lock.clone())), None, None, None),
        (None, None, Some(RwLock::new(Box::new(lock.clone()))), None, None),
        (None, None, None, Some(RefCell::new(lock.clone())), None),
        (None, None, None, None, Some(Rc::new(Mutex::new(lock.clone())))),
    ] {
        assert!(find_sharing_error(wrappers).contains("twice"));
    }
    assert_eq!(find_sharing_error(no_wrappers()), "");
    assert!(find_save_error(RefCell::new(Arc::downgrade(&lock))).contains("Weak"));
    assert_eq!(find_save_error([(); 2].map(|()| Mutex::new(constant.clone()))), "");
    let build_separate_lock = |()| Arc::new(RwLock::new(Arc::new(Mutex::new(0_u128))));
    assert_eq!(find_save_error([(); 2].map(build_separate_lock)), "");
}

#[test]
#[should_panic(expected = "the sharing is missed")]
fn pointer_in_a_transparent_type_is_checked() {
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Handle(Arc<Mutex<u64>>);

    let lock = Arc::new(Mutex::new(0));
    let error = find_save_error([(); 2].map(|()| Handle(lock.clone())));
    assert!(error.contains("twice"), "the sharing is missed");
}

#[derive(PartialEq)]
struct ByHand {
    checksum: u8,
    bytes: TrackedBuffer,
}

impl State for ByHand {
    fn save(&self, buffer: &mut Vec<u8>) -> Result<(), CodecError> {
        self.bytes.write_to(buffer);
        buffer.push(self.checksum);
        Ok(())
    }

    fn load(mut input: &[u8]) -> Result<Self, CodecError> {
        let bytes = TrackedBuffer::read_from(&mut input)?;
        let checksum = bytes.iter().fold(0, |sum: u8, byte| sum ^ byte);
        (input == [checksum]).then_some(Self { checksum, bytes }).ok_or(CodecError::new("checksum"))
    }
}

#[test]
fn hand_written_state_can_depend_on_its_elements() {
    let mut host = Host::new(ByHand { checksum: 1, bytes: vec![1; 100_001].into() });
    host.save_and_check();
    host.reload();
    (host.actor.bytes[500], host.actor.checksum) = (3, 3);
    assert!(host.save_and_check() < 32);

    (host.actor.bytes[600], host.actor.checksum) = (3, 1);
    assert!(host.save_and_check() < 32);

    let mut standalone = Vec::new();
    host.actor.save(&mut standalone).unwrap();
    assert!(ByHand::load(&standalone).unwrap() == host.actor);
    assert!(ByHand::load(&standalone[..100]).is_err());
}

impl Actor for ByHand {
    const GROUP: u16 = 1;
    type Message = [u8];

    fn create(length: u64) -> Self {
        Self { checksum: 0, bytes: vec![0; length as usize].into() }
    }

    fn handle(&mut self, _: &mut Context, _: ActorId, _: &[u8]) {}
}

#[test]
fn later_save_of_a_hand_written_state_that_cannot_load_is_refused() {
    for length in [1, 100_000] {
        let mut host = Host::new(ByHand::create(length));
        host.save_and_check();
        host.actor.bytes[0] = 2;
        let should_verify = ByHand::SHOULD_VERIFY_EVERY_SAVE;
        let error = host.saver.save_state(&host.actor, should_verify, &mut Vec::new()).unwrap_err();
        assert!(error.ends_with("would not load again: checksum"), "{error}");
    }
}

/// Its load reads only the length of its buffer.
struct SaveCounter(TrackedBuffer, std::cell::Cell<u32>);

impl State for SaveCounter {
    fn save(&self, buffer: &mut Vec<u8>) -> Result<(), CodecError> {
        self.1.set(self.1.get() + 1);
        self.0.write_to(buffer);
        Ok(())
    }

    fn load(mut input: &[u8]) -> Result<Self, CodecError> {
        let bytes = TrackedBuffer::read_from(&mut input)?;
        (bytes.len() == 5000).then(|| Self(bytes, 0.into())).ok_or(CodecError::new("length"))
    }
}

#[test]
fn verification_does_not_copy_buffers_whose_elements_the_load_ignores() {
    let (state, mut saver) = (SaveCounter(vec![1; 5000].into(), 0.into()), StateSaver::default());
    for _ in 0..3 {
        saver.save_state(&state, true, &mut Vec::new()).unwrap();
    }
    assert_eq!(state.1.get(), 3);
}

#[test]
fn message_encoding_is_that_of_a_vector_and_keeps_the_changes() {
    let mut host = build_host(&[1000]);
    host.actor.layers[0][3] = 7;
    let layer = &host.actor.layers[0];
    let encoding = layer.encode_with(<[u8]>::to_vec).unwrap();
    assert_eq!(Vec::<u32>::decode(&encoding).unwrap(), **layer);
    assert_eq!(TrackedBuffer::decode(&encoding).as_ref(), Ok(layer));
    host.save_and_check();
}

#[test]
fn state_over_the_limit_is_refused_with_its_size() {
    let state = TrackedBuffer::from(vec![0_u8; MAX_STATE_BYTES]);
    let error = StateSaver::default().save_state(&state, true, &mut Vec::new()).unwrap_err();
    assert_eq!(error, "the state has 134217747 bytes; the limit is 134217728");
}

#[test]
fn a_state_of_a_later_format_is_refused_by_its_version() {
    let error = load_state::<u8>(&[7, 3]).err().unwrap().to_string();
    assert!(error.contains("has format version 3"), "{error}");
}
