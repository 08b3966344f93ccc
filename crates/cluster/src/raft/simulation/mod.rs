//! The log's elections and admission under seeded faults, on simulated time.
//!
//! `FLEETCHECK_FIRST_SEED` and `FLEETCHECK_SEED_COUNT` select the seeds. A seed fixes the faults, but not
//! the order in which tokio wakes the receivers of a watch channel.

mod availability;
mod host;
mod large_entries;
mod lost_disks;
mod recovery;
mod slow_disks;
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
use crate::NodeId;
use crate::config::{ClusterConfig, NodeConfig, Role};
use crate::raft::LogMember;

/// Without faults, every member must be current within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);

struct World {
    simulation: turmoil::Sim<'static>,
    observations: Rc<RefCell<Observations>>,
    random: Rng,
    config: ClusterConfig,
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

impl World {
    /// Has 3 to 7 members.
    fn new(seed: u64) -> Self {
        Self::with_seed(seed, Rng::with_seed(seed).u64(3..=7))
    }

    fn with_nodes(node_count: NodeId) -> Self {
        Self::with_seed(0, node_count)
    }

    /// The first three nodes are coordinators.
    fn with_seed(seed: u64, node_count: NodeId) -> Self {
        fastrand::seed(seed);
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
            cluster_id: String::new(),
            nodes: (0..node_count)
                .map(|node| create_node(node, get_role(node)))
                .collect(),
            revoked_credentials: Default::default(),
            legacy: None,
            path: PathBuf::new(),
        };
        let observations = Observations {
            has_bootstrap_file: true,
            ..Observations::default()
        };
        Self {
            simulation,
            observations: Rc::new(observations.into()),
            random: Rng::with_seed(seed),
            config,
            old_logs: Vec::new(),
            directory: TempDir::new().unwrap(),
        }
    }

    fn get_member(&self, node: NodeId) -> Arc<LogMember> {
        self.observations.borrow().members[&node].clone()
    }

    fn count_runs(&self) -> usize {
        self.observations.borrow().acknowledged.len()
    }

    fn get_log_path(&self, node: NodeId) -> PathBuf {
        self.directory.path().join(format!("{node}/log.redb"))
    }

    fn list_nodes(&self) -> Vec<NodeId> {
        (0..self.old_logs.len() as NodeId).collect()
    }

    /// Starts the nodes that have no host yet.
    fn start_new_nodes(&mut self) {
        for node in self.old_logs.len() as NodeId..self.config.nodes.len() as NodeId {
            let (path, config) = (self.get_log_path(node), self.config.clone());
            let observations = self.observations.clone();
            let run = move || run_host(node, path.clone(), config.clone(), observations.clone());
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

    fn copy_logs(&self) -> Vec<Option<Vec<u8>>> {
        Vec::from_iter(self.list_nodes().iter().map(|&node| self.copy_log(node)))
    }

    fn advance_time(&mut self, duration: Duration) {
        let end = self.simulation.elapsed() + duration;
        while self.simulation.elapsed() < end {
            self.simulation.step().unwrap();
        }
    }

    #[track_caller]
    fn wait_until(&mut self, condition: impl Fn(&Self) -> bool) {
        let deadline = self.simulation.elapsed() + RECOVERY_TIMEOUT;
        while !condition(self) {
            assert!(
                self.simulation.elapsed() < deadline,
                "the condition never held"
            );
            self.simulation.step().unwrap();
        }
    }

    /// Stops the clients, and waits until every node holds all entries.
    fn pause_clients(&mut self) {
        self.observations.borrow_mut().are_clients_paused = true;
        self.advance_time(Duration::from_secs(3));
    }

    fn resume_clients(&mut self) {
        self.observations.borrow_mut().are_clients_paused = false;
        self.wait_for_recovery();
    }

    /// Waits until a new run is acknowledged, and every member is current and holds all runs.
    fn wait_for_recovery(&mut self) {
        let deadline = self.simulation.elapsed() + RECOVERY_TIMEOUT;
        let run_count = self.observations.borrow().acknowledged.len();
        let is_recovered = |observations: &Observations, config: &ClusterConfig| {
            let last_run = observations.acknowledged.keys().next_back().copied();
            observations.acknowledged.len() > run_count
                && observations.members.len() == config.nodes.len()
                && observations
                    .members
                    .values()
                    .any(|member| member.is_leader())
                && observations.members.values().all(|member| {
                    member.replica.is_confirmed()
                        && Some(member.watch_state().borrow().last_run_id) >= last_run
                })
        };
        while !is_recovered(&self.observations.borrow(), &self.config) {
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
        let nodes = self.list_nodes();
        let limit = nodes.len() / 3;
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
    statistics.assert_cases_occur(&["power loss", "old disks", "empty disks"]);
}
