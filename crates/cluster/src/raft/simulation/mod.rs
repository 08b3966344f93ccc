//! The log's elections, admission and generations under seeded faults, on simulated time.
//!
//! `FLEETCHECK_FIRST_SEED` and `FLEETCHECK_SEED_COUNT` select the seeds. A seed fixes the faults, but not
//! the order in which tokio wakes the receivers of a watch channel.

mod availability;
mod host;
mod interrupted_additions;
mod restores;
mod slow_disks;
mod stale_leaders;
mod stale_reads;

use std::cell::RefCell;
use std::fs;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use fastrand::Rng;
use fleetcheck_testkit::seeds::{Statistics, check_seeds};
use tempfile::TempDir;

use self::host::{Observations, PORT, run_host};
use crate::config::{CLUSTER_FILE_NAME, ClusterConfig, NodeConfig, Role, VoterPolicy};
use crate::raft::{LogMember, rename_outdated_log};
use crate::{Generation, NodeId};

/// Without faults, every member must be current within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

struct World {
    simulation: turmoil::Sim<'static>,
    observations: Rc<RefCell<Observations>>,
    random: Rng,
    /// Earlier copies of each node's log.
    old_logs: Vec<Vec<Vec<u8>>>,
    directory: TempDir,
}

fn format_host(node: NodeId) -> String {
    format!("host{node}")
}

fn create_node(node: NodeId, role: Role) -> NodeConfig {
    let address = format!("{}:{PORT}", format_host(node));
    NodeConfig { role, address }
}

fn count_voters(config: &ClusterConfig) -> usize {
    let nodes = config.nodes.iter();
    nodes
        .filter(|node| config.voters.includes(node.role))
        .count()
}

impl World {
    fn new(seed: u64) -> Self {
        fastrand::seed(seed);
        let mut random = Rng::with_seed(seed);
        let simulation = turmoil::Builder::new()
            .rng_seed(seed)
            .simulation_duration(Duration::MAX)
            .tick_duration(Duration::from_millis(10))
            .max_message_latency(Duration::from_millis(50))
            .tcp_capacity(1 << 12)
            .build();
        let get_role = |node| {
            if node < 3 {
                Role::Coordinator
            } else {
                Role::Worker
            }
        };
        let config = ClusterConfig {
            version: 1,
            cluster_id: String::new(),
            voters: [
                VoterPolicy::All,
                VoterPolicy::All,
                VoterPolicy::Coordinators,
            ][random.usize(..3)],
            generation: Generation::default(),
            nodes: (0..random.u64(3..=6))
                .map(|node| create_node(node, get_role(node)))
                .collect(),
            path: PathBuf::new(),
        };
        let observations = Observations {
            config: Some(config),
            ..Observations::default()
        };
        Self {
            simulation,
            observations: Rc::new(observations.into()),
            random,
            old_logs: Vec::new(),
            directory: TempDir::new().unwrap(),
        }
    }

    fn get_config(&self) -> ClusterConfig {
        self.observations.borrow().config.clone().unwrap()
    }

    fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.directory.path().join(format!("{node}/log.redb"))
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        (0..self.old_logs.len() as NodeId).collect()
    }

    /// Starts the nodes of the operator's cluster file that have no host yet.
    fn start_new_nodes(&mut self) {
        let config = self.get_config();
        for node in self.old_logs.len() as NodeId..config.nodes.len() as NodeId {
            let directory = self.get_log_path(node).with_file_name("");
            fs::create_dir(&directory).unwrap();
            fs::write(
                directory.join(CLUSTER_FILE_NAME),
                toml::to_string(&config).unwrap(),
            )
            .unwrap();
            let observations = self.observations.clone();
            let run = move || run_host(node, directory.clone(), observations.clone());
            self.simulation.host(format_host(node), run);
            self.old_logs.push(Vec::new());
        }
    }

    /// Restarts `node` on `log`, or with an empty disk.
    fn restart_node(&mut self, node: NodeId, log: Option<Vec<u8>>) {
        self.observations.borrow_mut().members.remove(&node);
        self.simulation.crash(format_host(node));
        let path = self.get_log_path(node);
        _ = fs::remove_file(&path);
        log.map(|log| fs::write(path, log)).transpose().unwrap();
        self.simulation.bounce(format_host(node));
    }

    /// Runs `task` on the host of the leader, and returns its result, which it must have within 15 s.
    fn run_on_leader<T: 'static>(
        &mut self,
        task: impl AsyncFnOnce(Arc<LogMember>) -> T + 'static,
    ) -> T {
        let (sender, receiver) = std::sync::mpsc::channel();
        self.observations.borrow_mut().leader_task = Some(Box::new(|leader| {
            Box::pin(async move { _ = sender.send(task(leader).await) })
        }));
        self.advance_time(Duration::from_secs(15));
        receiver.try_recv().expect("the task has ended")
    }

    fn restart_all_nodes(&mut self) {
        for node in self.list_nodes() {
            self.restart_node(node, self.copy_log(node));
        }
    }

    /// Returns the log as a crash would leave it.
    fn copy_log(&self, node: NodeId) -> Option<Vec<u8>> {
        fs::read(self.get_log_path(node)).ok()
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.simulation.elapsed() + duration;
        while self.simulation.elapsed() < end {
            self.simulation.step().unwrap();
            let outdated_nodes = std::mem::take(&mut self.observations.borrow_mut().outdated_nodes);
            for node in outdated_nodes {
                rename_outdated_log(&self.get_log_path(node)).unwrap();
                self.restart_node(node, None);
            }
        }
    }

    /// Waits until a new run is acknowledged, and every member is current and holds all runs.
    fn wait_for_recovery(&mut self) {
        let deadline = self.simulation.elapsed() + RECOVERY_TIMEOUT;
        let run_count = self.observations.borrow().acknowledged.len();
        let is_recovered = |observations: &Observations, config: &ClusterConfig| {
            let leader = observations
                .members
                .values()
                .find(|member| member.is_leader());
            let last_run = observations.acknowledged.keys().next_back().copied();
            let voter_count = count_voters(config);
            observations.acknowledged.len() > run_count
                && observations.pending_nodes.is_empty()
                && observations.members.len() == config.nodes.len()
                && leader.is_some_and(|leader| {
                    leader.replica.get_membership().voter_ids().count() == voter_count
                })
                && observations.members.values().all(|member| {
                    member.replica.is_confirmed()
                        && member.get_generations().settled == config.generation
                        && Some(member.watch_state().borrow().last_run_id) >= last_run
                })
        };
        while !is_recovered(&self.observations.borrow(), &self.get_config()) {
            assert!(
                self.simulation.elapsed() < deadline,
                "the log did not recover"
            );
            self.start_new_nodes();
            self.advance_time(Duration::from_millis(100));
        }
        let observations = self.observations.borrow();
        for (node, member) in &observations.members {
            let state = member.watch_state().borrow().clone();
            for (&id, key) in &observations.acknowledged {
                let run = member.replica.disk.store.find_run(&state, id).unwrap();
                let actual = run.map(|run| run.submission.key.clone());
                assert_eq!(actual.as_ref(), Some(key), "run {id} on node {node}");
            }
        }
    }

    /// Separates `nodes` from the others for up to 6 s, while `inject_fault` and its effects happen.
    fn partition_nodes(&mut self, nodes: &[NodeId], inject_fault: impl FnOnce(&mut Self)) {
        let others = self
            .list_nodes()
            .into_iter()
            .filter(|node| !nodes.contains(node));
        let pairs = others.flat_map(|other| {
            nodes
                .iter()
                .map(move |&node| [node, other].map(format_host))
        });
        let pairs = Vec::from_iter(pairs);
        for [left, right] in &pairs {
            self.simulation.partition(&**left, &**right);
        }
        let [before, after] =
            [1000, 5000].map(|limit| Duration::from_millis(self.random.u64(..limit)));
        self.advance_time(before);
        inject_fault(self);
        self.advance_time(after);
        for [left, right] in &pairs {
            self.simulation.repair(&**left, &**right);
        }
    }

    /// Restarts as many nodes on old or empty disks as the log must survive, during a partition.
    fn run_episode(&mut self, statistics: &Statistics) {
        let (nodes, config) = (self.list_nodes(), self.get_config());
        let voter_count = count_voters(&config);
        let limit = (nodes.len() / 3).min((voter_count - 1) / 2);
        // The coordinators are the likeliest leaders, and have the oldest copies.
        let candidates = if self.random.bool() {
            &nodes[..3]
        } else {
            &nodes[..]
        };
        let victims = self
            .random
            .choose_multiple(candidates.iter().copied(), limit);
        let isolated = match self.random.u8(..4) {
            0 => victims.clone(),
            1 => Vec::from_iter((0..3).filter(|node| !victims.contains(node))),
            _ => Vec::from_iter(nodes.iter().copied().filter(|_| self.random.u8(..3) == 0)),
        };
        let is_power_loss = self.random.u8(..4) == 0;
        statistics.add_cases("power loss", is_power_loss.into());
        let has_old_disks = self.random.u8(..3) > 0;
        statistics.count_case(if has_old_disks {
            "old disks"
        } else {
            "empty disks"
        });
        let copy_index = self.random.usize(..3);
        self.partition_nodes(&isolated, |world| {
            for &node in &nodes {
                if victims.contains(&node) {
                    let copies = &world.old_logs[node as usize];
                    let log = copies.get(copy_index).or(copies.first()).cloned();
                    world.restart_node(node, log.filter(|_| has_old_disks));
                } else if is_power_loss {
                    world.restart_node(node, world.copy_log(node));
                }
            }
        });
    }

    fn run_seed(seed: u64, statistics: &Statistics) -> Self {
        let mut world = Self::new(seed);
        world.wait_for_recovery();
        for _ in 0..3 {
            for node in world.list_nodes() {
                let log = world.copy_log(node);
                world.old_logs[node as usize].extend(log);
            }
            let node_count = world.old_logs.len() as NodeId;
            if node_count < 6 && world.random.bool() {
                let ids = node_count..world.random.u64(node_count + 1..=7);
                let nodes = ids.map(|node| (node, create_node(node, Role::Worker)));
                world.observations.borrow_mut().pending_nodes = nodes.collect();
                statistics.count_case("addition");
                world.wait_for_recovery();
            }
            world.run_episode(statistics);
            world.wait_for_recovery();
        }
        world
    }
}

#[test]
fn no_acknowledged_run_is_lost_and_the_log_recovers() {
    let statistics = check_seeds(8, |seed, statistics| {
        drop(World::run_seed(seed, statistics))
    });
    statistics.assert_cases_occur(&["addition", "power loss", "old disks", "empty disks"]);
}
