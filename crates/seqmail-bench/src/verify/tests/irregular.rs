//! The same mesh with rewired edges, skipped ticks and mixed sizes.

use super::*;

#[test]
fn faultless_run_is_verified_through_a_recovery() {
    for mut mesh in build_irregular_meshes() {
        let voters = mesh.voters.clone();
        mesh.restore(&mesh.save());
        assert_eq!(mesh.voters, voters);
        assert_eq!(mesh.finish(), []);
        let (totals, _) = mesh.audit();
        let offered = mesh.workload.get_keys().map(|key| mesh.workload.count_offered_votes(key));
        assert_eq!((totals.sent, totals.handled), (offered.sum(), totals.sent));
        assert!(mesh.voters.iter().all(|voter| voter.rewired.as_ref().unwrap().handled.count > 0));
    }
}

#[test]
fn refused_votes_stay_out_of_both_ledgers() {
    for mut mesh in build_irregular_meshes() {
        mesh.network.refused_key = Some(FIRST_KEY);
        assert_eq!(mesh.finish(), []);
        assert!(mesh.audit().0.refused > 0);
    }
}

#[test]
fn votes_that_overtake_the_start_message_are_verified() {
    for mesh in build_irregular_meshes() {
        let workload = mesh.workload;
        let mut mesh = TestMesh { voters: workload.get_keys().map(Voter::new).collect(), ..mesh };
        mesh.network.votes.clear();
        mesh.voters[1..].iter_mut().for_each(|voter| voter.start(workload, &mut mesh.rng));
        (0..TICK_COUNT).for_each(|_| mesh.run_tick());
        mesh.deliver_votes();
        mesh.restore(&mesh.save());
        mesh.voters[0].start(workload, &mut mesh.rng);
        assert!(mesh.voters[0].rewired.as_ref().unwrap().handled.count > 0);
        assert_eq!(mesh.finish(), []);
    }
}

#[test]
fn drop_duplicate_and_wrong_receiver_on_a_rewired_edge_are_caught() {
    let damages: [fn(&mut VecDeque<Vote>, usize, u32); 3] = [
        |votes, index, _| drop(votes.remove(index)),
        |votes, index, _| votes.insert(index, votes[index].clone()),
        |votes, index, other| votes[index].recipient = other,
    ];
    for damage in damages {
        for mut mesh in build_irregular_meshes() {
            let (workload, votes) = (mesh.workload, &mut mesh.network.votes);
            let is_rewired = |vote: &Vote| workload.is_rewired(vote.sender, vote.recipient);
            let index = votes.iter().position(is_rewired).unwrap();
            let Vote { sender, recipient, .. } = votes[index];
            let is_other = |key: &u32| *key != recipient && workload.is_rewired(sender, *key);
            damage(votes, index, workload.get_keys().find(is_other).unwrap());
            let violations = mesh.finish();
            assert!(matches!(violations[..], [Violation::VoteSums { .. }]), "{violations:?}");
        }
    }
}

#[test]
fn swap_on_a_rewired_edge_is_caught() {
    for mut mesh in build_irregular_meshes() {
        mesh.run_tick();
        let (workload, votes) = (mesh.workload, &mut mesh.network.votes);
        let find_successor = |(index, vote): (usize, &Vote)| {
            let get_tick = |vote: &Vote| VoteHeader::read_vote(&vote.bytes).unwrap().0.tick;
            let next_index = votes.iter().position(|next| {
                (next.sender, next.recipient) == (vote.sender, vote.recipient)
                    && get_tick(next) > get_tick(vote)
            })?;
            workload.is_rewired(vote.sender, vote.recipient).then_some((index, next_index))
        };
        let (index, next_index) = votes.iter().enumerate().find_map(find_successor).unwrap();
        let successor = votes.remove(next_index).unwrap();
        let actor = successor.recipient;
        votes.insert(index, successor);
        assert_eq!(mesh.finish(), [Violation::CorruptMessages { actor, count: 1 }]);
    }
}

#[test]
fn skipped_ticks_are_not_a_stall() {
    let mut mesh = build_irregular_meshes().next().unwrap();
    let workload = mesh.workload;
    let ticks = (1..TICK_COUNT).filter(|tick| !workload.is_skipped(FIRST_KEY, *tick));
    assert!(ticks.clone().count() < TICK_COUNT as usize - 1);
    for tick in ticks {
        mesh.voters[1].record_arrival(build_header(FIRST_KEY, tick), workload.get_due_time(tick));
    }
    assert_eq!(mesh.audit().0.max_vote_gap, workload.tick_period);
}

fn build_irregular_meshes() -> impl Iterator<Item = TestMesh> {
    [Profile::Random, Profile::Sheet, Profile::Distinct, Profile::Skewed].into_iter().map(
        |profile| {
            let share = "0.3".parse().unwrap();
            TestMesh::start(Workload {
                slow_actor_count: 0,
                rewire_share: share,
                rewire_period: 3,
                skip_share: share,
                mixed_size_share: share,
                ..TestMesh::new(profile, 256).workload
            })
        },
    )
}
