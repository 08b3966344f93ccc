//! A private network: one namespace per node, and a bridge in the namespace of the clients.
//!
//! The namespaces are anonymous and have no link to the host's, so nothing outlives the audit.

use std::collections::BTreeSet;
use std::io::{Read, Write};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};

use crate::command::Program;

const SUBNET_PREFIX: &str = "192.0.2";

/// A process that keeps a network namespace alive until its standard input closes.
struct Namespace(Child);

impl Namespace {
    fn create() -> Result<Self> {
        let mut child = Command::new("unshare")
            .args(["--net", "cat"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start unshare")?;
        // The echo proves that the process has left the host's namespace.
        child
            .stdin
            .as_mut()
            .expect("stdin is piped")
            .write_all(b"\n")?;
        let echo = child
            .stdout
            .as_mut()
            .expect("stdout is piped")
            .read_exact(&mut [0]);
        echo.context("cannot create a network namespace; --partitions needs root")?;
        Ok(Self(child))
    }

    /// Runs `program` in the namespace, with `arguments` split at spaces.
    fn run_program(&self, program: &str, arguments: &str) -> Result<()> {
        let arguments: Vec<_> = arguments.split(' ').collect();
        Program::new(program)
            .with_namespace(Some(self.0.id()))
            .run_checked(&arguments)
    }

    fn configure_interface(&self, name: &str, address: &str) -> Result<()> {
        self.run_program("ip", &format!("address add {address}/24 dev {name}"))?;
        self.run_program("ip", &format!("link set dev {name} up"))?;
        self.run_program("ip", "link set dev lo up")
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        // `wait` closes standard input first. An error means that the process is already gone.
        let _ = self.0.wait();
    }
}

pub struct Network {
    clients: Namespace,
    nodes: Vec<Namespace>,
    filtered_nodes: BTreeSet<usize>,
    throttled_nodes: BTreeSet<usize>,
}

impl Network {
    pub fn create(node_count: usize) -> Result<Self> {
        let clients = Namespace::create()?;
        clients.run_program("ip", "link add name bridge0 type bridge")?;
        clients.configure_interface("bridge0", &format!("{SUBNET_PREFIX}.254"))?;
        let mut nodes = Vec::new();
        for index in 0..node_count {
            let node = Namespace::create()?;
            let peer = format!("peer name eth0 netns {}", node.0.id());
            let link = format!("link add name port{index} up master bridge0 type veth {peer}");
            clients.run_program("ip", &link)?;
            node.configure_interface("eth0", &Self::format_address(index))?;
            nodes.push(node);
        }
        Ok(Self {
            clients,
            nodes,
            filtered_nodes: BTreeSet::new(),
            throttled_nodes: BTreeSet::new(),
        })
    }

    pub fn format_address(node: usize) -> String {
        format!("{SUBNET_PREFIX}.{}", node + 1)
    }

    pub fn get_client_namespace(&self) -> u32 {
        self.clients.0.id()
    }

    pub fn get_node_namespace(&self, node: usize) -> u32 {
        self.nodes[node].0.id()
    }

    /// Silently drops the packets from `sources` to `destinations`. Clients still reach every node.
    pub fn drop_packets(&mut self, sources: &[usize], destinations: &[usize]) -> Result<()> {
        let addresses: Vec<_> = sources
            .iter()
            .map(|&node| Self::format_address(node))
            .collect();
        let script = format!(
            "add table ip audit; add chain ip audit input {{ type filter hook input priority 0; }}; \
             add rule ip audit input ip saddr {{ {} }} drop",
            addresses.join(",")
        );
        for &node in destinations {
            self.nodes[node].run_program("nft", &script)?;
            self.filtered_nodes.insert(node);
        }
        Ok(())
    }

    /// Limits what `node` sends to 256 kbit/s.
    pub fn throttle_node(&mut self, node: usize) -> Result<()> {
        self.throttled_nodes.insert(node);
        let queue = "qdisc replace dev eth0 root tbf rate 256kbit burst 16k latency 1s";
        self.nodes[node].run_program("tc", queue)
    }

    pub fn restore_links(&mut self) -> Result<()> {
        while let Some(node) = self.filtered_nodes.pop_first() {
            self.nodes[node].run_program("nft", "delete table ip audit")?;
        }
        while let Some(node) = self.throttled_nodes.pop_first() {
            self.nodes[node].run_program("tc", "qdisc delete dev eth0 root")?;
        }
        Ok(())
    }
}
