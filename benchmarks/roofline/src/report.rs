//! The tables on standard output, and the JSON lines. `plot.py` reads either.

use std::io::{self, Write};

use serde_json::{Map, json};

use crate::Costs;
use crate::disk::DiskCost;
use crate::floor::{CLUSTER_SIZE, Profile, list_profiles};

/// Prints the arithmetic with the median of each unit cost, then the floors of the repetitions.
pub fn print_tables(samples: &[Costs]) {
    let profiles = list_profiles();
    println!("Each cell: quantity for one tick of one node = ns per vote\n");
    let names: Vec<_> = profiles.iter().map(|profile| profile.name).collect();
    println!("| Term | ns each | {} |\n|-|-|-|-|-|-|", names.join(" | "));
    let terms = profiles.each_ref().map(|profile| profile.list_terms(&samples[0]));
    for (index, term) in terms[0].iter().enumerate() {
        let [_, unit_cost, _] =
            summarize_samples(samples, |costs| profiles[0].list_terms(costs)[index].unit_cost);
        print!("| {} | {} |", term.name, format_number(unit_cost));
        for (profile, terms) in profiles.iter().zip(&terms) {
            let quantity = terms[index].quantity;
            let cost_per_vote = quantity * unit_cost / profile.count_votes();
            print!(" {} = {cost_per_vote:.1} |", format_number(quantity));
        }
        println!();
    }
    let vote_counts = profiles.each_ref().map(|profile| format_number(profile.count_votes()));
    println!("| votes | | {} |\n", vote_counts.join(" | "));

    let dependent_miss = format_range(samples, |costs| costs.dependent_miss);
    println!("A miss that overlaps no other: {dependent_miss} ns");
    print_disk(1, samples, |costs| costs.single_disk);
    print_disk(CLUSTER_SIZE, samples, |costs| costs.shared_disk);

    println!("\n| Name | Votes/CPU-s | ns/vote | Disk limit, votes/s |\n|-|-|-|-|");
    for profile in &profiles {
        println!(
            "| floor-{} | {} | {:.0} | {} |",
            profile.name,
            format_range(samples, |costs| 1e9 / profile.compute_floor(costs)),
            summarize_samples(samples, |costs| profile.compute_floor(costs))[1],
            format_range(samples, |costs| compute_disk_limit(profile, costs)),
        );
    }
}

pub fn write_json_lines(samples: &[Costs], output: &mut impl Write) -> io::Result<()> {
    for (repetition, costs) in (1..).zip(samples) {
        for profile in list_profiles() {
            let terms = profile.list_terms(costs).map(|term| {
                (term.name.to_owned(), json!({"quantity": term.quantity, "ns": term.unit_cost}))
            });
            let record = json!({
                "name": format!("floor-{}", profile.name),
                "repetition": repetition,
                "votes_per_cpu_second": 1e9 / profile.compute_floor(costs),
                "disk_limit_votes_per_second": compute_disk_limit(&profile, costs),
                "terms": Map::from_iter(terms),
            });
            writeln!(output, "{record}")?;
        }
    }
    Ok(())
}

fn print_disk(writer_count: usize, samples: &[Costs], get_disk: impl Fn(&Costs) -> DiskCost) {
    println!(
        "Disk, {writer_count} writing: {} ns a commit + {} ns a byte; {} B/s",
        format_number(summarize_samples(samples, |costs| get_disk(costs).cpu.per_call)[1]),
        format_number(summarize_samples(samples, |costs| get_disk(costs).cpu.per_byte)[1]),
        format_range(samples, |costs| get_disk(costs).bytes_per_second),
    );
}

/// Returns the votes per second that one disk allows all nodes together.
fn compute_disk_limit(profile: &Profile, costs: &Costs) -> f64 {
    costs.shared_disk.bytes_per_second / profile.count_disk_bytes() * profile.count_votes()
}

/// Returns the minimum, the median and the maximum.
fn summarize_samples(samples: &[Costs], get_value: impl Fn(&Costs) -> f64) -> [f64; 3] {
    let mut values: Vec<_> = samples.iter().map(get_value).collect();
    values.sort_by(f64::total_cmp);
    [0, values.len() / 2, values.len() - 1].map(|index| values[index])
}

fn format_range(samples: &[Costs], get_value: impl Fn(&Costs) -> f64) -> String {
    let [low, median, high] = summarize_samples(samples, get_value).map(format_number);
    format!("{median} ({low}-{high})")
}

/// Rounds to three significant digits.
fn format_number(number: f64) -> String {
    let scales = [(1e9, "G"), (1e6, "M"), (1e3, "k")];
    let (scale, suffix) =
        scales.into_iter().find(|(scale, _)| number >= *scale).unwrap_or((1.0, ""));
    let rounded: f64 = format!("{:.2e}", number / scale).parse().expect("a formatted number");
    format!("{rounded}{suffix}")
}
