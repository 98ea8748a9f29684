//! The last phase of some ordinary seeds: a restart under load while all links are slow.

use crate::checker::{Violation, ensure};
use crate::config::WorldConfig;
use crate::random::{Draw, Rng, millis};
use crate::workload::Reaction;
use crate::world::{Fault, World};

/// A few states of this size take longer than the failure timeout to cross a slow link.
const STATE_BYTES: usize = 50_000;

pub(crate) struct SlowLinkPhase {
    rng: Rng,
}

impl SlowLinkPhase {
    /// Decides whether the seed has this phase, and if so gives it few actors with large states.
    pub fn draw(config: &mut WorldConfig) -> Option<Self> {
        let mut rng = Rng::with_seed(config.seed.rotate_left(32));
        rng.draw_bool(0.1).then(|| {
            config.workload.actor_count = config.workload.actor_count.min(16);
            config.workload.max_state_bytes = STATE_BYTES;
            Self { rng }
        })
    }

    /// Checks that a converged cluster repairs itself and delivers everything while its links stay
    /// slow, and that it evicts only the node that restarts.
    pub fn run(mut self, world: &mut World) -> Result<(), Violation> {
        let nodes: Vec<_> = world.iter_surviving_nodes().collect();
        let restarted = nodes[self.rng.usize(..nodes.len())];
        let list_admissions = |world: &World| -> Vec<_> {
            let others = nodes.iter().filter(|node| **node != restarted);
            let members =
                others.map(|node| world.get_table().members.get(&world.get_node_id(*node)));
            members.map(|member| member.map(|member| (member.is_up, member.join_version))).collect()
        };
        let expected = list_admissions(world);
        world.inject(Fault::SlowLinks(self.rng.draw_scaled(50_000, 200_000)))?;
        world.set_load(true);
        for _ in 0..8 {
            let actor = world.draw_actor();
            world.submit_command(actor, Reaction::Store(vec![self.rng.u8(2..); STATE_BYTES]));
        }
        world.run_for(self.rng.draw_duration(millis(200), millis(2000)))?;
        world.inject(Fault::Kill(restarted))?;
        world.run_for(self.rng.draw_duration(millis(1), millis(2000)))?;
        world.lift(&Fault::Kill(restarted))?;
        world.wait_until_delivered()?;
        world.wait_until_redundant()?;
        let actual = list_admissions(world);
        ensure!(actual == expected, Liveness, "slow links changed {expected:?} to {actual:?}");
        world.check_convergence()
    }
}
