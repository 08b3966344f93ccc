//! Shows where the time of one run on a cluster went.

mod records;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Parser;
use comfy_table::{Table, presets::ASCII_MARKDOWN};

use crate::records::{ACTIVITY_NAMES, Activities, RoundRecord, parse_log};

/// Prints the phases of a run, and their long tails, from the logs of workers that had
/// `FLEETCHECK_LOG=timeline=trace`. The shares of time need one worker on each one-core machine.
#[derive(Parser)]
struct Arguments {
    /// Id of the run
    run: u64,
    /// One log for each worker
    #[arg(required = true)]
    logs: Vec<PathBuf>,
    /// Print one row for each round instead of each phase
    #[arg(long)]
    rounds: bool,
}

/// Sums over rounds, in seconds.
#[derive(Default)]
struct Phase {
    round_count: usize,
    /// Until half, 90% and all of the members had reported, and until the barrier had ended.
    milestones: [f64; 4],
    /// Of the mean member, until 90% had reported.
    activities: Activities,
    /// What the last member spent beyond the mean member, until their reports.
    excess: Activities,
    /// The part of the excess of computing that its number of expanded states explains.
    excess_work: f64,
}

fn compute_quantile(values: impl Iterator<Item = f64>, fraction: f64) -> f64 {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    values[(fraction * values.len() as f64).ceil() as usize - 1]
}

/// Returns the activity's seconds until `time`, as if it were spread evenly on each side of the report.
fn interpolate_activity(record: &RoundRecord, activity: usize, time: f64) -> f64 {
    let get_fraction = |part: f64, whole: f64| (part / whole.max(1e-9)).clamp(0.0, 1.0);
    let finish = record.finish_seconds;
    record.before_finish[activity] * get_fraction(time, finish)
        + record.after_finish[activity] * get_fraction(time - finish, record.total_seconds - finish)
}

impl Phase {
    fn add_round(&mut self, members: &[RoundRecord]) {
        let compute_mean = |get_value: &dyn Fn(&RoundRecord) -> f64| {
            members.iter().map(get_value).sum::<f64>() / members.len() as f64
        };
        let [half, most, all] = [0.5, 0.9, 1.0]
            .map(|fraction| compute_quantile(members.iter().map(|it| it.finish_seconds), fraction));
        let total = compute_quantile(members.iter().map(|it| it.total_seconds), 0.5);
        self.round_count += 1;
        for (sum, seconds) in self.milestones.iter_mut().zip([half, most, all, total]) {
            *sum += seconds;
        }
        let last = (members.iter())
            .max_by(|left, right| left.finish_seconds.total_cmp(&right.finish_seconds))
            .expect("a round has a member");
        for activity in 0..ACTIVITY_NAMES.len() {
            self.activities[activity] +=
                compute_mean(&|record| interpolate_activity(record, activity, most));
            self.excess[activity] += last.before_finish[activity]
                - compute_mean(&|record| record.before_finish[activity]);
        }
        let mean_count = compute_mean(&|record| record.expanded_count);
        if mean_count > 0.0 {
            let mean_seconds = compute_mean(&|record| record.before_finish[0]);
            self.excess_work += mean_seconds * (last.expanded_count / mean_count - 1.0);
        }
    }

    fn format_times(&self) -> Vec<String> {
        let [half, most, all, total] = self.milestones;
        let seconds = [half, most, all, all - most, total].map(|it| format!("{it:.2}"));
        let sum = self.activities.iter().sum::<f64>().max(1e-9);
        let shares = (self.activities).map(|it| format!("{:.0}%", 100.0 * it / sum));
        [&[self.round_count.to_string()][..], &seconds, &shares].concat()
    }

    fn format_excess(&self) -> Vec<String> {
        let computing = [self.excess_work, self.excess[0] - self.excess_work];
        let seconds = computing.iter().chain(&self.excess[1..]);
        seconds.map(|it| format!("{it:.2}")).collect()
    }
}

fn print_table(columns: &[&str], phases: &[(String, Phase)], format: fn(&Phase) -> Vec<String>) {
    let mut table = Table::new();
    (table.load_preset(ASCII_MARKDOWN)).set_header([&["Phase"], columns].concat());
    for (name, phase) in phases {
        table.add_row([vec![name.clone()], format(phase)].concat());
    }
    println!("{table}\n");
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let mut rounds = BTreeMap::<_, Vec<RoundRecord>>::new();
    for path in &arguments.logs {
        let read_log = || parse_log(&std::fs::read_to_string(path)?, arguments.run);
        for record in read_log().with_context(|| format!("cannot read {}", path.display()))? {
            rounds.entry(record.key).or_default().push(record);
        }
    }
    ensure!(!rounds.is_empty(), "no round of run {}", arguments.run);
    let (mut phases, mut total) = (Vec::<(String, Phase)>::new(), Phase::default());
    for ((epoch, round), members) in &rounds {
        let (step, member_count) = (&members[0].step, members.len());
        let name = match arguments.rounds {
            true => format!("{}.{round} {step} on {member_count}", *epoch as u32),
            false => step.clone(),
        };
        let index = (phases.iter().position(|phase| phase.0 == name)).unwrap_or_else(|| {
            phases.push((name, Phase::default()));
            phases.len() - 1
        });
        phases[index].1.add_round(members);
        total.add_round(members);
    }
    phases.push(("all".into(), total));
    let times = ["Rounds", "Half", "90%", "Last", "Long tail", "With barrier"];
    println!("Seconds until the members had finished, and their time until 90% had:\n");
    let columns = [&times[..], &ACTIVITY_NAMES].concat();
    print_table(&columns, &phases, Phase::format_times);
    println!("Seconds that the last member of each round spent beyond the mean member:\n");
    let columns = [&["More states", "Other computing"], &ACTIVITY_NAMES[1..]].concat();
    print_table(&columns, &phases, Phase::format_excess);
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_with_more_states_is_the_long_tail() {
        let create_record = |seconds: f64| RoundRecord {
            key: (1, 0),
            step: "level".into(),
            expanded_count: 100.0 * seconds,
            finish_seconds: seconds,
            total_seconds: 12.0,
            before_finish: [seconds, 0.0, 0.0, 0.0, 0.0, 0.0],
            after_finish: [0.0, 0.0, 0.0, 0.0, 0.0, 12.0 - seconds],
        };
        let seconds = [1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0, 2.0, 10.0];
        let mut phase = Phase::default();
        phase.add_round(&seconds.map(create_record));
        let expected = "1 1.00 2.00 10.00 8.00 12.00 60% 0% 0% 0% 0% 40%";
        assert_eq!(phase.format_times().join(" "), expected);
        assert_eq!(phase.format_excess()[..2], ["8.00", "0.00"]);
    }
}
