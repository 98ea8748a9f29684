//! The status line that says which failures the placement survives.

use seqmail::FailureTolerance;

use super::verdict::format_names;

pub(super) fn describe_tolerance(tolerance: &FailureTolerance) -> String {
    let FailureTolerance { rack_count, critical_racks, unlabeled_machine_count, .. } = tolerance;
    let machine_count = tolerance.machine_count;
    let machines = match tolerance.adjacent_machine_count {
        0 => return "not every machine's loss".to_owned(),
        1 => "any 1 machine".to_owned(),
        count if count == machine_count => format!("any {count} machines"),
        count if machine_count > 1 => {
            format!("any {machine_count} machines, or {count} that are adjacent by name")
        }
        count => format!("any {count} machines that are adjacent by name"),
    };
    let racks = match critical_racks.len() {
        _ if *rack_count == 0 => return machines,
        0 => format!("any 1 of {rack_count} racks"),
        count if count == *rack_count => "no whole rack".to_owned(),
        _ => format!("any 1 of {rack_count} racks except {}", format_names(critical_racks)),
    };
    match unlabeled_machine_count {
        0 => format!("{machines}; {racks}"),
        count => format!("{machines}; {racks}; machines without --rack: {count}"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn description_names_the_racks_that_are_not_survived() {
        let describe =
            |adjacent_machine_count: usize, rack_count, racks: &[&str], unlabeled_count| {
                describe_tolerance(&FailureTolerance {
                    machine_count: adjacent_machine_count.min(1),
                    adjacent_machine_count,
                    rack_count,
                    critical_racks: racks.iter().map(|rack| rack.to_string()).collect(),
                    unlabeled_machine_count: unlabeled_count,
                    ..Default::default()
                })
            };
        let mut tolerance = FailureTolerance {
            machine_count: 2,
            adjacent_machine_count: 2,
            unlabeled_machine_count: 5,
            ..Default::default()
        };
        assert_eq!(describe_tolerance(&tolerance), "any 2 machines");
        tolerance.adjacent_machine_count = 8;
        assert_eq!(
            describe_tolerance(&tolerance),
            "any 2 machines, or 8 that are adjacent by name"
        );
        assert_eq!(describe(0, 0, &[], 2), "not every machine's loss");
        assert_eq!(describe(4, 0, &[], 20), "any 4 machines that are adjacent by name");
        assert_eq!(describe(1, 4, &[], 0), "any 1 machine; any 1 of 4 racks");
        assert_eq!(describe(1, 1, &["a"], 0), "any 1 machine; no whole rack");
        assert_eq!(
            describe(1, 2, &["a"], 3),
            "any 1 machine; any 1 of 2 racks except a; machines without --rack: 3"
        );
    }
}
