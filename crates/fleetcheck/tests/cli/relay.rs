//! Relays the requests of clients to a node and records them, so that a test can deliver them again.

use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use fleetcheck_cluster::net::{Acceptor, Network, Principal, Service, Stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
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
        let mut client = (self.acceptor.accept_connection(socket, &[].into()).await?).1;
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
        let network = Network::load(&directory, Principal::Client).unwrap();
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

/// Copies what a client needs from the directory `cluster` to `directory`.
pub fn copy_client_files(sandbox: &Sandbox, directory: &str) {
    std::fs::create_dir(sandbox.get_path(directory)).unwrap();
    for name in ["cluster.toml", "ca.pem", "client.pem"] {
        let content = sandbox.read_file(&format!("cluster/{name}"));
        sandbox.write_file(&format!("{directory}/{name}"), content);
    }
}
