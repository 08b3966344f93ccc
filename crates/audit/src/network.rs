//! A private network: one namespace per node, and a bridge in the namespace of the clients.

use std::collections::BTreeSet;

use anyhow::Result;

use crate::namespace::Namespace;

const SUBNET_PREFIX: &str = "192.0.2";

pub struct Network {
    pub clients: Namespace,
    nodes: Vec<Namespace>,
    filtered_nodes: BTreeSet<usize>,
    throttled_nodes: BTreeSet<usize>,
}

impl Network {
    pub fn create() -> Result<Self> {
        let clients = Namespace::create("--net")?;
        clients.run_program("ip", "link add name bridge0 type bridge")?;
        configure_interface(&clients, "bridge0", &format!("{SUBNET_PREFIX}.254"))?;
        Ok(Self {
            clients,
            nodes: Vec::new(),
            filtered_nodes: BTreeSet::new(),
            throttled_nodes: BTreeSet::new(),
        })
    }

    /// Connects a namespace for the node with the next index.
    pub fn add_node(&mut self) -> Result<&Namespace> {
        let (index, namespace) = (self.nodes.len(), Namespace::create("--net")?);
        let peer = format!("peer name eth0 netns {}", namespace.get_pid());
        let link = format!("link add name port{index} up master bridge0 type veth {peer}");
        self.clients.run_program("ip", &link)?;
        configure_interface(&namespace, "eth0", &Self::format_address(index))?;
        self.nodes.push(namespace);
        Ok(&self.nodes[index])
    }

    pub fn format_address(node: usize) -> String {
        format!("{SUBNET_PREFIX}.{}", node + 1)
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

fn configure_interface(namespace: &Namespace, name: &str, address: &str) -> Result<()> {
    namespace.run_program("ip", &format!("address add {address}/24 dev {name}"))?;
    namespace.run_program("ip", &format!("link set dev {name} up"))?;
    namespace.run_program("ip", "link set dev lo up")
}
