//! Reads the `timeline` lines of one worker's log.

use std::collections::HashMap;

use anyhow::{Context, Result};

/// `/proc/stat` counts in hundredths of a second.
const SECONDS_PER_TICK: f64 = 0.01;

pub const ACTIVITY_NAMES: [&str; 6] = [
    "Computing",
    "Sending",
    "Disk",
    "Host",
    "Waiting for credit",
    "Waiting for others",
];

/// Seconds, in the order of [`ACTIVITY_NAMES`].
pub type Activities = [f64; ACTIVITY_NAMES.len()];

/// One member's part of one round.
#[derive(Debug, PartialEq)]
pub struct RoundRecord {
    /// The epoch, and the index of the round in it.
    pub key: (u64, u64),
    pub step: String,
    pub expanded_count: f64,
    /// From the previous barrier to the member's report.
    pub finish_seconds: f64,
    /// From the previous barrier to the next one.
    pub total_seconds: f64,
    pub before_finish: Activities,
    pub after_finish: Activities,
}

/// Cumulative seconds.
#[derive(Clone, Copy, Default)]
struct Counters {
    time: f64,
    cpu: f64,
    credit_wait: f64,
    busy: f64,
    io_wait: f64,
    steal: f64,
}

struct Fields<'a>(HashMap<&'a str, &'a str>);

impl<'a> Fields<'a> {
    fn get_text(&self, name: &str) -> Result<&'a str> {
        let text = self.0.get(name).with_context(|| format!("no {name}"))?;
        Ok(text.trim_matches('"'))
    }

    fn get_seconds(&self, name: &str) -> Result<f64> {
        Ok(self.get_text(name)?.parse::<f64>()? / 1e6)
    }

    fn get_counters(&self) -> Result<Counters> {
        let ticks = self.get_text("machine")?.split(',').map(str::parse);
        let ticks = ticks.collect::<Result<Vec<f64>, _>>()?;
        let [user, nice, system, _idle, io_wait, irq, soft_irq, steal] = ticks[..] else {
            anyhow::bail!("machine has {} values instead of 8", ticks.len());
        };
        Ok(Counters {
            time: self.get_seconds("time")?,
            cpu: self.get_seconds("cpu")?,
            credit_wait: self.get_seconds("credit")?,
            busy: (user + nice + system + irq + soft_irq) * SECONDS_PER_TICK,
            io_wait: io_wait * SECONDS_PER_TICK,
            steal: steal * SECONDS_PER_TICK,
        })
    }
}

/// Divides the time of a one-core machine. `write_seconds` of the compute thread's time wrote checkpoints.
fn divide_time(start: Counters, end: Counters, write_seconds: f64) -> Activities {
    let cpu = end.cpu - start.cpu;
    let mut remaining = end.time - start.time;
    let mut take_seconds = |seconds: f64| {
        let seconds = seconds.min(remaining).max(0.0);
        remaining -= seconds;
        seconds
    };
    let write_seconds = write_seconds.min(cpu);
    [
        take_seconds(cpu - write_seconds),
        take_seconds(end.busy - start.busy - cpu),
        take_seconds(write_seconds + end.io_wait - start.io_wait),
        take_seconds(end.steal - start.steal),
        take_seconds(end.credit_wait - start.credit_wait),
        take_seconds(f64::INFINITY),
    ]
}

/// Returns the rounds of `run` whose barrier the worker has passed.
pub fn parse_log(text: &str, run: u64) -> Result<Vec<RoundRecord>> {
    let marker = format!("run{{run={run}}}: timeline: ");
    let mut records = Vec::<RoundRecord>::new();
    let (mut start, mut work, mut finish) = (Counters::default(), None, None);
    let mut write_seconds = 0.0;
    for (_, line) in text.lines().filter_map(|line| line.split_once(&marker)) {
        let (event, fields) = line.split_once(' ').context("a line has no fields")?;
        let fields = fields.split(' ').filter_map(|field| field.split_once('='));
        let fields = Fields(fields.collect());
        match event {
            "work" => work = Some(fields),
            "finish" => finish = work.take().map(|work| (work, fields)),
            _ => {
                let (end, epoch) = (fields.get_counters()?, fields.get_text("epoch")?);
                if let Some((work, finish)) = finish.take()
                    && finish.get_text("epoch")? == epoch
                {
                    let middle = finish.get_counters()?;
                    // Members write mostly while they wait, and the next report counts that.
                    let total_write_seconds = work.get_seconds("write")?;
                    let new_write_seconds = total_write_seconds - write_seconds;
                    write_seconds = total_write_seconds;
                    let earlier_seconds = records.last_mut().map_or(0.0, |previous| {
                        let seconds = new_write_seconds.min(previous.after_finish[0]);
                        previous.after_finish[0] -= seconds;
                        previous.after_finish[2] += seconds;
                        seconds
                    });
                    records.push(RoundRecord {
                        key: (epoch.parse()?, work.get_text("round")?.parse()?),
                        step: work.get_text("step")?.to_owned(),
                        expanded_count: work.get_text("expanded")?.parse()?,
                        finish_seconds: middle.time - start.time,
                        total_seconds: end.time - start.time,
                        before_finish: divide_time(
                            start,
                            middle,
                            new_write_seconds - earlier_seconds,
                        ),
                        after_finish: divide_time(middle, end, 0.0),
                    });
                }
                start = end;
            }
        }
    }
    Ok(records)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_round_is_divided_at_the_report_and_an_aborted_round_is_omitted() {
        let lines = [
            "start epoch=7 time=0 cpu=0 credit=0 machine=0,0,0,0,0,0,0,0",
            "work round=0 step=\"level\" expanded=40 write=1000000",
            "finish epoch=7 time=8000000 cpu=4000000 credit=1000000 machine=100,400,100,0,0,0,0,0",
            "start epoch=7 time=10000000 cpu=4000000 credit=1000000 machine=100,400,100,0,0,0,0,100",
            "work round=1 step=\"level\" expanded=9 write=1000000",
            "finish epoch=7 time=11000000 cpu=5000000 credit=1000000 machine=100,500,100,0,0,0,0,100",
            "start epoch=8 time=12000000 cpu=5000000 credit=1000000 machine=100,500,100,0,0,0,0,100",
        ];
        let text = lines.map(|line| format!("TRACE run{{run=3}}: timeline: {line}\n"));
        let expected = RoundRecord {
            key: (7, 0),
            step: "level".into(),
            expanded_count: 40.0,
            finish_seconds: 8.0,
            total_seconds: 10.0,
            before_finish: [3.0, 2.0, 1.0, 0.0, 1.0, 1.0],
            after_finish: [0.0, 0.0, 0.0, 1.0, 0.0, 1.0],
        };
        assert_eq!(parse_log(&text.concat(), 3).unwrap(), [expected]);
        assert_eq!(parse_log(&text.concat(), 4).unwrap(), []);
    }
}
