//! Relays the requests of clients to a node and records them, so that a test can deliver them again.
//! Also simulates a link to a node that loses large packets.

use std::io;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use fleetcheck_cluster::config::ClusterConfig;
use fleetcheck_cluster::net::{Acceptor, Network, Principal, Service, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;

use crate::support::Sandbox;

pub struct Relay {
    pub address: String,
    runtime: Runtime,
    shared: Arc<Shared>,
}

/// The link from the relay to its clients.
#[derive(Clone, Copy, Default)]
pub struct Link {
    /// Delays the handshake of each connection.
    pub handshake_delay: Duration,
    /// Delays each 16 KiB of a response.
    pub chunk_delay: Duration,
    /// The response to a request that contains this is lost.
    pub lost_pattern: Option<&'static [u8]>,
}

struct Shared {
    acceptor: Acceptor,
    network: Network,
    target: String,
    requests: Mutex<Vec<Vec<u8>>>,
    link: Mutex<Link>,
}

async fn read_frame(stream: &mut Stream) -> io::Result<Vec<u8>> {
    let mut frame = vec![0; stream.read_u32().await? as usize];
    stream.read_exact(&mut frame).await?;
    Ok(frame)
}

async fn write_frame(stream: &mut Stream, frame: &[u8]) -> io::Result<()> {
    stream.write_u32(frame.len() as u32).await?;
    stream.write_all(frame).await?;
    stream.flush().await
}

impl Shared {
    async fn relay_connection(self: Arc<Self>, socket: TcpStream) -> io::Result<()> {
        let delay = self.link.lock().unwrap().handshake_delay;
        tokio::time::sleep(delay).await;
        let mut client = (self.acceptor.accept_connection(socket).await?).1;
        let mut node = self.network.connect(&self.target, Service::Client).await?;
        loop {
            let request = read_frame(&mut client).await?;
            self.requests.lock().unwrap().push(request.clone());
            write_frame(&mut node, &request).await?;
            let response = read_frame(&mut node).await?;
            let link = *self.link.lock().unwrap();
            if (link.lost_pattern).is_some_and(|it| memchr::memmem::find(&request, it).is_some()) {
                return Ok(());
            }
            client.write_u32(response.len() as u32).await?;
            for chunk in response.chunks(16 << 10) {
                client.write_all(chunk).await?;
                client.flush().await?;
                tokio::time::sleep(link.chunk_delay).await;
            }
        }
    }
}

impl Relay {
    /// Listens on `address` with the credential of `node`, and relays to the node at `target`.
    pub fn start(sandbox: &Sandbox, address: &str, node: u64, target: &str) -> Self {
        let directory = sandbox.get_path("cluster");
        let network = ClusterConfig::load(&directory)
            .unwrap()
            .create_network(Principal::Client)
            .unwrap();
        let shared = Arc::new(Shared {
            acceptor: Acceptor::load(&directory, Principal::SingleNode(node), network.clone())
                .unwrap(),
            network,
            target: target.to_owned(),
            requests: Mutex::default(),
            link: Mutex::default(),
        });
        let runtime = Runtime::new().unwrap();
        let listener = runtime.block_on(TcpListener::bind(address)).unwrap();
        let (address, state) = (listener.local_addr().unwrap().to_string(), shared.clone());
        runtime.spawn(async move {
            while let Ok((socket, _)) = listener.accept().await {
                tokio::spawn(state.clone().relay_connection(socket));
            }
        });
        Self {
            address,
            runtime,
            shared,
        }
    }

    pub fn set_link(&self, link: Link) {
        *self.shared.link.lock().unwrap() = link;
    }

    pub fn count_requests(&self) -> usize {
        self.shared.requests.lock().unwrap().len()
    }

    /// Sends every recorded request again, and waits for its response.
    pub fn repeat_requests(&self) {
        let requests = self.shared.requests.lock().unwrap().clone();
        self.runtime.block_on(async {
            let connection = self
                .shared
                .network
                .connect(&self.shared.target, Service::Client);
            let mut node = connection.await.unwrap();
            for request in requests {
                write_frame(&mut node, &request).await.unwrap();
                read_frame(&mut node).await.unwrap();
            }
        });
    }
}

/// Forwards the connections to one address, and can act as a link with a wrong MTU.
pub struct MtuProxy {
    _runtime: Runtime,
    lossy_direction: Arc<OnceLock<Direction>>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Direction {
    ToNode,
    FromNode,
}

impl MtuProxy {
    const MTU_BYTES: usize = 1400;

    pub fn start(address: &str, target: &str) -> Self {
        let (runtime, target) = (Runtime::new().unwrap(), target.to_owned());
        let listener = runtime.block_on(TcpListener::bind(address)).unwrap();
        let lossy_direction = Arc::<OnceLock<Direction>>::default();
        let lossy = lossy_direction.clone();
        runtime.spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let (target, lossy) = (target.clone(), lossy.clone());
                tokio::spawn(async move {
                    let mut node = TcpStream::connect(target).await?;
                    let (client, node) = (client.split(), node.split());
                    tokio::try_join!(
                        Self::forward_records(client.0, node.1, Direction::ToNode, &lossy),
                        Self::forward_records(node.0, client.1, Direction::FromNode, &lossy),
                    )
                });
            }
        });
        Self {
            _runtime: runtime,
            lossy_direction,
        }
    }

    /// From now on, a connection stalls at its first TLS record in `direction` that exceeds the MTU.
    pub fn drop_large_records(&self, direction: Direction) {
        self.lossy_direction.set(direction).unwrap();
    }

    async fn forward_records(
        mut reader: ReadHalf<'_>,
        mut writer: WriteHalf<'_>,
        direction: Direction,
        lossy_direction: &OnceLock<Direction>,
    ) -> io::Result<()> {
        loop {
            let mut record = vec![0; 5];
            reader.read_exact(&mut record).await?;
            record.resize(
                5 + usize::from(u16::from_be_bytes([record[3], record[4]])),
                0,
            );
            reader.read_exact(&mut record[5..]).await?;
            if record.len() > Self::MTU_BYTES && lossy_direction.get() == Some(&direction) {
                return std::future::pending().await;
            }
            writer.write_all(&record).await?;
        }
    }
}

/// Copies what a client needs from the directory `cluster` to `directory`.
pub fn copy_client_files(sandbox: &Sandbox, directory: &str) {
    std::fs::create_dir(sandbox.get_path(directory)).unwrap();
    for name in ["cluster.toml", "ca.pem", "client.pem"] {
        let content = sandbox.read_file(&format!("cluster/{name}"));
        sandbox.write_file(&format!("{directory}/{name}"), content);
    }
}
