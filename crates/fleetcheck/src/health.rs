//! The probes of an orchestrator. They tell nothing about the runs, and so need no token.

use std::net::{SocketAddr, TcpListener};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use fleetcheck_cluster::node::ReadinessProbe;

use crate::console::print_stderr;
use crate::exit::CommandError;

/// Serves `/healthz` and `/readyz` at `address`, if there is one. The process is not ready until the caller sets the probe.
pub fn start_health_server(address: Option<SocketAddr>) -> Result<Arc<OnceLock<ReadinessProbe>>> {
    let probe = Arc::new(OnceLock::<ReadinessProbe>::new());
    let Some(address) = address else {
        return Ok(probe);
    };
    let listener = TcpListener::bind(address)
        .with_context(|| CommandError::Invalid(format!("cannot serve --health {address}")))?;
    listener.set_nonblocking(true)?;
    print_stderr(&format!("Health: http://{}/", listener.local_addr()?));
    let shared_probe = probe.clone();
    let report_readiness = async move || match shared_probe.get().is_some_and(|is_ready| is_ready())
    {
        true => (StatusCode::OK, "ready\n"),
        false => (StatusCode::SERVICE_UNAVAILABLE, "not ready\n"),
    };
    let router = Router::new()
        .route("/healthz", get(async || "alive\n"))
        .route("/readyz", get(report_readiness));
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    std::thread::spawn(move || {
        runtime.block_on(async {
            axum::serve(tokio::net::TcpListener::from_std(listener)?, router).await
        })
    });
    Ok(probe)
}
