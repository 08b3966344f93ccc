//! Random sequences of faults.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand_chacha::ChaCha8Rng;

use crate::faults::{DiskFault, Fault, create_partitions};
use crate::network::Host;
use crate::world::COORDINATOR_COUNT;

/// The faults of an onset, and those of its recovery.
type Episode = (Vec<Fault>, Vec<Fault>);

/// Returns a few faults within `window`. Up to a third of the workers never recover from theirs.
pub fn generate_faults(
    random: &mut ChaCha8Rng,
    worker_count: usize,
    window: Duration,
) -> Vec<(Duration, Fault)> {
    let permanent_victims = (0..worker_count).choose_multiple(random, worker_count / 3);
    let mut faults = Vec::new();
    let mut time = Duration::ZERO;
    for _ in 0..random.random_range(1..=6) {
        // Half of the faults hit the recovery from the previous one.
        time = if random.random() {
            window.mul_f64(random.random())
        } else {
            time + generate_duration(random) / 4
        };
        let host = random.random_range(0..worker_count);
        let is_permanent = permanent_victims.contains(&host) && random.random();
        let (onset, recovery) = generate_episode(random, worker_count, host, is_permanent);
        let recovery_time = time + generate_duration(random);
        faults.extend(onset.into_iter().map(|fault| (time, fault)));
        faults.extend(recovery.into_iter().map(|fault| (recovery_time, fault)));
    }
    faults
}

/// Log-uniform from 10 ms to 20 s, which spans every timeout.
fn generate_duration(random: &mut ChaCha8Rng) -> Duration {
    Duration::from_millis(10).mul_f64(2000f64.powf(random.random()))
}

fn generate_episode(
    random: &mut ChaCha8Rng,
    worker_count: usize,
    host: Host,
    is_permanent: bool,
) -> Episode {
    let duration = generate_duration(random);
    let create_slowdown = |extra_compute_factor, extra_latency| Fault::Slow {
        host,
        extra_compute_factor,
        extra_latency,
    };
    let create_onset = |fault| (vec![fault], Vec::new());
    let (onset, recovery) = match random.random_range(0..15) {
        0..=2 => {
            let is_power_loss = random.random();
            let crash = Fault::Crash {
                host,
                is_power_loss,
            };
            (vec![crash], vec![generate_start(random, host)])
        }
        3 if is_permanent => {
            let duration = Duration::from_secs(1 << 20);
            create_onset(Fault::Pause { host, duration })
        }
        3 => create_onset(Fault::Pause { host, duration }),
        4 => (
            vec![create_slowdown(random.random_range(0..30), duration / 40)],
            vec![create_slowdown(0, Duration::ZERO)],
        ),
        5..=7 => generate_partition(random, worker_count, host, is_permanent),
        8 => {
            let is_silent = random.random();
            create_onset(Fault::ResetLink { host, is_silent })
        }
        9 => create_onset(Fault::ResetSession { host }),
        10 => {
            let election_time = duration / 4;
            create_onset(Fault::CrashLeader { election_time })
        }
        11 => create_onset(Fault::PauseLeader { duration }),
        12 => create_onset(Fault::ElectLeader),
        13 => create_onset(generate_start(random, host)),
        _ => return generate_power_loss(random, worker_count, duration),
    };
    (onset, if is_permanent { Vec::new() } else { recovery })
}

fn generate_start(random: &mut ChaCha8Rng, host: Host) -> Fault {
    let disk_faults = [
        DiskFault::Wipe,
        DiskFault::TruncateFile,
        DiskFault::FlipBit,
        DiskFault::RemoveFile,
        DiskFault::CopyOtherDisk,
        DiskFault::FailWrites,
    ];
    let disk_fault = disk_faults.get(random.random_range(0..8)).copied();
    Fault::Start { host, disk_fault }
}

fn generate_partition(
    random: &mut ChaCha8Rng,
    worker_count: usize,
    host: Host,
    is_permanent: bool,
) -> Episode {
    let mut minority = BTreeSet::from([host]);
    if !is_permanent {
        let extra_count = random.random_range(0..=worker_count / 2);
        minority.extend((0..worker_count).choose_multiple(random, extra_count));
    }
    let host_count = worker_count + COORDINATOR_COUNT * usize::from(random.random::<bool>());
    let others = (0..host_count)
        .filter(|other| !minority.contains(other))
        .collect();
    let direction_count = random.random_range(1..=2);
    let partitions = create_partitions(minority, others);
    let partitions = partitions.choose_multiple(random, direction_count).cloned();
    partitions
        .map(|partition| (Fault::Partition(partition.clone()), Fault::Heal(partition)))
        .unzip()
}

/// Every host loses its power, and every worker returns.
fn generate_power_loss(
    random: &mut ChaCha8Rng,
    worker_count: usize,
    election_time: Duration,
) -> Episode {
    let crashes = (0..worker_count).map(|host| Fault::Crash {
        host,
        is_power_loss: true,
    });
    let onset = crashes.chain([Fault::CrashLeader { election_time }]);
    let recovery = (0..worker_count).map(|host| generate_start(random, host));
    (onset.collect(), recovery.collect())
}
