//! The control plane's cost in a cluster that is large enough for its pacing to apply.

use std::time::Duration;

use seqmail_sim::{Phase, PhaseCost, ScaleConfig, run_scale_scenario};

#[test]
fn control_traffic_is_bounded_in_every_phase() {
    let config = ScaleConfig {
        seed: 1,
        machine_count: 60,
        nodes_per_machine: 2,
        graph_key_count: 90_000,
        boot_time: Duration::from_secs(3),
    };
    let mut costs = Vec::new();
    run_scale_scenario(config, || {}, |cost| costs.push(cost)).unwrap();
    assert_eq!(costs.len(), 8);
    for cost @ PhaseCost { phase, table_change_count, busiest_node, clients, .. } in costs {
        // Table changes, and KiB at the busiest node and at all clients. The table has 50 KiB.
        let limits = match phase {
            Phase::Creation | Phase::RestartAll => [40, 8_000, 1_500],
            Phase::GraphPlacement => [1, 800, 400],
            Phase::LightLoad => [0, 400, 200],
            Phase::MachineLoss | Phase::LeaderLoss => [16, 1_000, 300],
            Phase::MachineReturn | Phase::LeaderReturn => [80, 1_000, 400],
        };
        let counts = [table_change_count, busiest_node.byte_count >> 10, clients.byte_count >> 10];
        assert!(counts.iter().zip(limits).all(|(count, limit)| *count <= limit), "{cost:#?}");
    }
}
