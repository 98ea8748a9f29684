//! Prints the step model of a seed as JSON, for `python/tests/test_step_models.py`.

use clap::Parser;
use seqmail_sim::StepModel;

#[derive(Parser)]
#[command(about = "Prints a generated step model and its expected values as JSON")]
struct Arguments {
    seed: u64,
}

fn main() -> serde_json::Result<()> {
    serde_json::to_writer(std::io::stdout().lock(), &StepModel::draw(Arguments::parse().seed))
}
