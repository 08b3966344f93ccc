//! The live read-only page and the Prometheus endpoint.

mod access;
mod metrics;
mod page;

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use clap::Args;
use fleetcheck_cluster::api::ClusterStatus;
use fleetcheck_cluster::client::{Client, ClientError};
use fleetcheck_cluster::config::ClusterConfig;
use fleetcheck_cluster::net::Principal;

use crate::console::print_stderr;
use crate::exit::CommandError;
use crate::files::read_text_file;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args, Clone, Debug)]
pub struct DashboardArguments {
    /// Serve the live page at / and Prometheus metrics at /metrics [default address: 127.0.0.1:7480]
    #[arg(long, value_name = "IP:PORT", num_args = 0..=1, default_missing_value = "127.0.0.1:7480")]
    http: Option<SocketAddr>,
    /// A file with the token that requests must carry; required unless --http is on loopback
    #[arg(long, value_name = "FILE", requires = "http")]
    http_token_file: Option<PathBuf>,
}

type SharedClient = Arc<Mutex<Client>>;

/// Serves the status of the cluster on a background thread, if `--http` was given.
pub fn start_dashboard(arguments: &DashboardArguments, config: &ClusterConfig) -> Result<()> {
    let Some(address) = arguments.http else {
        return Ok(());
    };
    start_server(address, arguments, config)
        .with_context(|| CommandError::Invalid(format!("cannot serve --http {address}")))
}

fn start_server(
    address: SocketAddr,
    arguments: &DashboardArguments,
    config: &ClusterConfig,
) -> Result<()> {
    let token = match &arguments.http_token_file {
        Some(path) => Some(read_text_file(path)?.trim().to_owned()),
        None => None,
    };
    access::validate_access(address, token.as_deref())?;
    let mut client = Client::with_principal(config, Principal::Node)?;
    client.set_timeout(STATUS_TIMEOUT);
    let router = Router::new()
        .route("/", get(serve_page))
        .route("/metrics", get(serve_metrics))
        .layer(from_fn_with_state(token, access::authorize_request))
        .with_state(Arc::new(Mutex::new(client)));

    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    print_stderr(&format!("Live page: http://{}/", listener.local_addr()?));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .max_blocking_threads(1)
        .build()?;
    std::thread::spawn(move || {
        let serve =
            async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
        if let Err(error) = runtime.block_on(serve) {
            print_stderr(&format!("The live page stopped: {error}"));
        }
    });
    Ok(())
}

async fn fetch_status(client: SharedClient) -> Result<ClusterStatus, ClientError> {
    let fetch = move || client.lock().expect("no request panics").get_status();
    tokio::task::spawn_blocking(fetch)
        .await
        .expect("no request panics")
}

async fn serve_page(State(client): State<SharedClient>) -> Response {
    let (status_code, page) = match fetch_status(client).await {
        Ok(status) => (StatusCode::OK, page::render_status(&status)),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, page::render_error(&error)),
    };
    (status_code, Html(page.into_string())).into_response()
}

async fn serve_metrics(State(client): State<SharedClient>) -> Response {
    const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    match fetch_status(client).await {
        Ok(status) => (
            [(header::CONTENT_TYPE, CONTENT_TYPE)],
            metrics::format_metrics(&status),
        )
            .into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
    }
}
