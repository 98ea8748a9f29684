//! Impossible arguments get an error that names them, and start nothing.

use crate::harness::Launcher;

#[test]
fn impossible_arguments_are_rejected() {
    let cases = [
        ("--nodes 1", "--nodes"),
        ("--nodes 4 --nodes-per-machine 4", "is 1 machine"),
        ("--actors 25", "--fan-out 25 must be less than --actors 25"),
        ("--actors 30 --slow-actors 30", "--slow-actors 30"),
        ("--duration 0", "has no tick"),
        ("--duration nan", "not a number of seconds"),
        ("--duration 1000000 --rate 10000", "the limit is"),
        ("--rate 0", "--rate 0"),
        ("--rate nan", "--rate NaN"),
        ("--timeout 0", "--timeout"),
        ("--payload-bytes 15", "--payload-bytes"),
        ("--profile skewed --payload-bytes 16000000", "too large for --profile skewed"),
        ("--mixed-size-share 1 --payload-bytes 16000000", "too large for --mixed-size-share"),
        ("--rewire-share 10", "neither 0 nor a fraction"),
        ("--skip-share 0.00001", "neither 0 nor a fraction"),
        ("--rewire-period 5", "--rewire-share"),
        ("--rewire-share 0.1 --slow-actors 1", "cannot be used with"),
        ("--profile lock-step --skip-share 0.1", "takes none of"),
        ("--vote-delay 2", "need --profile lock-step"),
        ("--profile lock-step --step-rate 0", "--step-rate 0 is not in"),
        ("--fault kill", "expected KIND@SECONDS"),
        ("--fault crash@1", "the kind \"crash\""),
        ("--fault kill@-1", "not a number of seconds"),
        ("--fault kill@1:first", "the machine \"first\""),
        ("--fault kill@1+2", "kill takes no +DURATION"),
        ("--fault slow-disk@0.5", "must leave 1s before it"),
        ("--fault restart-all@1:0", "takes no machine"),
        ("--fault kill@20", "--fault kill@20 is not before the end of --duration 20"),
        ("--fault kill@1:8", "the machines are 0..=7"),
        ("--fault pause@2:3 --fault kill@1:3", "which an earlier fault kills"),
        ("--nodes 2 --fault wipe@1", "--fault wipe@1 needs 3 machines"),
        ("--nodes 3 --fault kill@1 --fault kill@2", "--fault kill@2 needs 3 machines"),
        ("--connect cluster.toml --fault kill@1", "cannot be used with"),
        ("--connect cluster.toml --nodes 3", "cannot be used with"),
        ("--connect missing.toml", "missing.toml"),
    ];
    for (arguments, expected) in cases {
        Launcher::start(&format!("bench {arguments}")).finish().assert_error(expected);
    }
}
