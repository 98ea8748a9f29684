//! The test of `docs/tutorial-rust.md`, and that the page shows the code that is tested. Its
//! commands run in `launch/tutorial.rs`.

#[expect(dead_code, reason = "`main` is not called")]
#[path = "../examples/diffusion.rs"]
mod diffusion;

use anyhow::Result;
use diffusion::{build_app, is_finished, supply_input, write_results};
use seqmail_cli::Run;

#[test]
fn crashes_do_not_change_the_result() -> Result<()> {
    use seqmail::testing::{TestCluster, wait_until};
    use seqmail_cli::Config;

    let directory = tempfile::tempdir()?;
    let edge_list = directory.path().join("ring.csv");
    std::fs::write(&edge_list, "source,target\n0,1\n1,2\n2,3\n3,0\n")?;
    let config =
        Config::parse(&format!("[application]\nedge_list = {edge_list:?}\nstep_count = 300"))?;

    let compute_results = |crash_seed: Option<u64>| -> Result<String> {
        let mut cluster = TestCluster::start(build_app());
        let run =
            Run::connect(&cluster.file, &cluster.app, config.clone(), directory.path().into())?;
        let complete_run = || {
            supply_input(&run)?;
            wait_until("the run has finished", || is_finished(&run).unwrap().then_some(()));
            write_results(&run)
        };
        match crash_seed {
            Some(seed) => cluster.run_with_crashes(seed, complete_run)?,
            None => complete_run()?,
        }
        Ok(std::fs::read_to_string(directory.path().join("temperatures.csv"))?)
    };
    let expected = compute_results(None)?;
    assert!(expected.contains("\n0,59.9"), "{expected}");
    assert_eq!(compute_results(Some(1))?, expected);
    Ok(())
}

#[test]
fn page_shows_the_tested_code() {
    let sources = [include_str!("../examples/diffusion.rs"), include_str!("tutorial.rs")];
    let page = include_str!("../../../docs/tutorial-rust.md");
    let blocks: Vec<_> = page.split("```").filter_map(|part| part.strip_prefix("rust\n")).collect();
    assert!(!blocks.is_empty());
    for block in blocks {
        assert!(
            sources.iter().any(|source| source.contains(block)),
            "not in the sources:\n{block}"
        );
    }
}
