//! The live read-only page and the Prometheus endpoint.

mod access;
mod faults;
mod metrics;
mod monitor;
mod page;

use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::{Path, RawQuery, State};
use axum::http::{StatusCode, header};
use axum::middleware::from_fn_with_state;
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use clap::Args;
use fleetcheck_cluster::api::RunStatus;
use fleetcheck_cluster::client::{Client, ClientError};
use fleetcheck_cluster::config::ClusterConfig;
use fleetcheck_cluster::log::RunHandle;
use fleetcheck_cluster::net::Principal;
use fleetcheck_engine::measure_anonymous_bytes;
use fleetcheck_job::get_default_memory_limit;
use tokio::sync::Semaphore;

use self::monitor::Monitor;
use crate::console::print_stderr;
use crate::exit::CommandError;
use crate::files::read_text_file;
use crate::output::report::write_report;

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// How often the history is sampled, whether or not a browser shows the page.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(2);

/// Limits the threads that render reports.
static REPORT_PERMITS: Semaphore = Semaphore::const_new(1);

#[derive(Args, Clone, Debug)]
pub struct DashboardArguments {
    /// Serve the live page at / and Prometheus metrics at /metrics [default address: 127.0.0.1:7480]
    #[arg(long, value_name = "IP:PORT", num_args = 0..=1, default_missing_value = "127.0.0.1:7480")]
    http: Option<SocketAddr>,
    /// A file with the token that requests must carry; required unless --http is on loopback
    #[arg(long, value_name = "FILE", requires = "http")]
    http_token_file: Option<PathBuf>,
}

type SharedMonitor = Arc<Mutex<Monitor>>;

/// Serves the status of the cluster on a background thread, if `--http` was given. `memory_limit` is that
/// of this process.
pub fn start_dashboard(
    arguments: &DashboardArguments,
    config: &ClusterConfig,
    principal: Principal,
    memory_limit: Option<u64>,
) -> Result<()> {
    let Some(address) = arguments.http else {
        return Ok(());
    };
    start_server(address, arguments, config, principal, memory_limit)
        .with_context(|| CommandError::Invalid(format!("cannot serve --http {address}")))
}

fn start_server(
    address: SocketAddr,
    arguments: &DashboardArguments,
    config: &ClusterConfig,
    principal: Principal,
    memory_limit: Option<u64>,
) -> Result<()> {
    let token = match &arguments.http_token_file {
        Some(path) => Some(read_text_file(path)?.trim().to_owned()),
        None => None,
    };
    access::validate_access(address, token.as_deref())?;
    let mut client = Client::with_principal(config, principal)?;
    client.set_timeout(STATUS_TIMEOUT);
    let monitor = Arc::new(Mutex::new(Monitor::new(client, config.nodes.clone())));
    let router = Router::new()
        .route("/", get(serve_page))
        .route(
            "/runs/{id}",
            get(move |monitor, id| serve_report(monitor, id, memory_limit)),
        )
        .route("/metrics", get(serve_metrics))
        .layer(from_fn_with_state(token, access::authorize_request))
        .with_state(monitor.clone());

    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    print_stderr(&format!("Live page: http://{}/", listener.local_addr()?));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        // One serves the monitor while the other renders a report.
        .max_blocking_threads(2)
        // A report derives a long trace from the model.
        .thread_stack_size(fleetcheck_job::MODEL_STACK_BYTES)
        .build()?;
    runtime.spawn(sample_status(monitor));
    std::thread::spawn(move || {
        let serve =
            async { axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await };
        if let Err(error) = runtime.block_on(serve) {
            print_stderr(&format!("The live page stopped: {error}"));
        }
    });
    Ok(())
}

/// Runs `action` on a thread that may block.
async fn use_monitor<T: Send + 'static>(
    monitor: SharedMonitor,
    action: impl FnOnce(&mut Monitor) -> T + Send + 'static,
) -> T {
    tokio::task::spawn_blocking(move || action(&mut monitor.lock().expect("no request panics")))
        .await
        .expect("no request panics")
}

async fn sample_status(monitor: SharedMonitor) {
    loop {
        // The monitor records a failure as an outage.
        _ = use_monitor(monitor.clone(), Monitor::fetch_status).await;
        tokio::time::sleep(SAMPLE_INTERVAL).await;
    }
}

async fn serve_page(State(monitor): State<SharedMonitor>, RawQuery(query): RawQuery) -> Response {
    let request_time = Instant::now();
    let render = move |monitor: &mut Monitor| {
        monitor.update_page(request_time);
        let status_code = match monitor.outage {
            None => StatusCode::OK,
            Some(_) => StatusCode::SERVICE_UNAVAILABLE,
        };
        let page = page::render_live_page(monitor, monitor.outage.as_ref(), query.as_deref());
        (status_code, Html(page.into_string()))
    };
    use_monitor(monitor, render).await.into_response()
}

async fn serve_report(
    State(monitor): State<SharedMonitor>,
    Path(id): Path<String>,
    memory_limit: Option<u64>,
) -> Response {
    let Ok(handle) = id.parse::<RunHandle>() else {
        let message = format!("{id:?} is neither the id nor the handle of a run");
        return (StatusCode::BAD_REQUEST, message).into_response();
    };
    let permit = REPORT_PERMITS.acquire().await;
    let fetch_run =
        move |monitor: &mut Monitor| monitor.client.wait_for_run(handle, Duration::ZERO);
    let status = use_monitor(monitor, fetch_run).await;
    let render = move || {
        let _permit = permit;
        create_report_response(status, handle, memory_limit)
    };
    (tokio::task::spawn_blocking(render).await).expect("no request panics")
}

/// Interprets the model, so it needs the stack of a thread that may block, and must not lock the monitor.
fn create_report_response(
    status: Result<RunStatus, ClientError>,
    handle: RunHandle,
    memory_limit: Option<u64>,
) -> Response {
    // The runs of this node go on growing, and must have the time to spill.
    let node_limit = memory_limit.unwrap_or_else(get_default_memory_limit);
    let used_bytes = measure_anonymous_bytes();
    let report_limit = used_bytes + (node_limit.saturating_sub(used_bytes) / 2).min(node_limit / 4);
    let result = status.map(|status| status.get_result_within(Some(report_limit)));
    let (status_code, message) = match result {
        Ok(Ok(result)) => {
            let mut page = Vec::new();
            write_report(&mut page, &result).expect("writing to a vector succeeds");
            return Html(page).into_response();
        }
        Ok(Err(error)) => (
            StatusCode::NOT_FOUND,
            format!("run {handle} failed: {error}"),
        ),
        Err(error @ ClientError::Unavailable { .. }) => {
            (StatusCode::SERVICE_UNAVAILABLE, error.to_string())
        }
        Err(error) => (StatusCode::NOT_FOUND, error.to_string()),
    };
    (status_code, message).into_response()
}

async fn serve_metrics(State(monitor): State<SharedMonitor>) -> Response {
    const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    let fetch = |monitor: &mut Monitor| {
        Ok::<_, ClientError>((
            monitor.fetch_status()?,
            monitor.client.list_runs(monitor::EXAMINED_RUN_COUNT)?,
        ))
    };
    match use_monitor(monitor, fetch).await {
        Ok((status, runs)) => (
            [(header::CONTENT_TYPE, CONTENT_TYPE)],
            metrics::format_metrics(&status, &runs),
        )
            .into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
    }
}
