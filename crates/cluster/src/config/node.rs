//! One entry of the cluster file.

use std::fmt;
use std::net::SocketAddr;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Role {
    /// Preferred as the leader. Holds no states.
    Coordinator,
    #[default]
    Worker,
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.pad(match self {
            Self::Coordinator => "coordinator",
            Self::Worker => "worker",
        })
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    pub role: Role,
    /// `HOST:PORT`.
    pub address: String,
}

impl NodeConfig {
    pub fn get_host(&self) -> Option<&str> {
        self.address.rsplit_once(':').map(|(host, _)| host)
    }
}

/// Accepts a host name or an IP address, followed by a port.
pub fn validate_address(address: &str) -> Result<()> {
    let is_label = |label: &str| {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
        !label.is_empty() && label.bytes().all(is_allowed)
    };
    let is_name = |host: &str| {
        let mut labels = host.strip_suffix('.').unwrap_or(host).split('.');
        // A resolver would read a number as an IP address.
        labels.clone().all(is_label) && !labels.all(|label| label.parse::<u64>().is_ok())
    };
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        port.parse::<u16>().is_ok_and(|port| port != 0)
            && (address.parse::<SocketAddr>().is_ok() || is_name(host))
    });
    ensure!(
        is_valid,
        "the address {address:?} is not HOST:PORT; write an IPv6 address in brackets"
    );
    Ok(())
}
