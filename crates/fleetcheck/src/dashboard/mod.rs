//! The live read-only page and the Prometheus endpoint.

mod metrics;
mod page;

use std::net::{IpAddr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::extract::{Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{Html, IntoResponse, Response};
use axum::routing::get;
use clap::Args;
use fleetcheck_cluster::api::ClusterStatus;
use fleetcheck_cluster::client::{Client, ClientError};
use fleetcheck_cluster::config::ClusterConfig;
use fleetcheck_cluster::net::Principal;
use subtle::ConstantTimeEq;

use crate::exit::CommandError;
use crate::output::{print_stderr, read_text_file};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_TOKEN_LENGTH: usize = 16;

#[derive(Args, Clone, Debug)]
pub struct DashboardArguments {
    /// Serve the live page at / and Prometheus metrics at /metrics [default address: 127.0.0.1:7480]
    #[arg(long, value_name = "IP:PORT", num_args = 0..=1, default_missing_value = "127.0.0.1:7480")]
    http: Option<SocketAddr>,
    /// A file with the token that requests must carry; required unless --http is on loopback
    #[arg(long, value_name = "FILE", requires = "http")]
    http_token_file: Option<PathBuf>,
}

struct Dashboard {
    client: Mutex<Client>,
    token: Option<String>,
}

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
    let token = arguments
        .http_token_file
        .as_deref()
        .map(read_text_file)
        .transpose()?;
    let token = token.map(|text| text.trim().to_owned());
    validate_access(address, token.as_deref())?;
    let mut client = Client::with_principal(config, Principal::Node)?;
    client.set_timeout(STATUS_TIMEOUT);
    let dashboard = Arc::new(Dashboard {
        client: Mutex::new(client),
        token,
    });
    let router = Router::new()
        .route("/", get(serve_page))
        .route("/metrics", get(serve_metrics))
        .layer(from_fn_with_state(dashboard.clone(), authorize_request))
        .with_state(dashboard);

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

fn validate_access(address: SocketAddr, token: Option<&str>) -> Result<()> {
    match token {
        Some(token) => ensure!(
            token.len() >= MIN_TOKEN_LENGTH,
            "the token has {} bytes, but needs at least {MIN_TOKEN_LENGTH}",
            token.len()
        ),
        None => ensure!(
            address.ip().is_loopback(),
            "an address other than loopback needs --http-token-file"
        ),
    }
    Ok(())
}

#[derive(serde::Deserialize)]
struct TokenQuery {
    token: Option<String>,
}

async fn authorize_request(
    State(dashboard): State<Arc<Dashboard>>,
    Query(query): Query<TokenQuery>,
    request: Request,
    next: Next,
) -> Response {
    let request_headers = request.headers();
    let get_header = |name| request_headers.get(name)?.to_str().ok();
    if let Some(token) = &dashboard.token {
        let bearer =
            get_header(header::AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer "));
        let presented = bearer.or(query.token.as_deref()).unwrap_or_default();
        if !bool::from(presented.as_bytes().ct_eq(token.as_bytes())) {
            let message = "Pass the token as `Authorization: Bearer TOKEN` or as `?token=TOKEN`.\n";
            return (
                StatusCode::UNAUTHORIZED,
                [(header::WWW_AUTHENTICATE, "Bearer")],
                message,
            )
                .into_response();
        }
    } else if !get_header(header::HOST).is_some_and(is_loopback_host) {
        // Otherwise a web site could read the page by resolving its own name to loopback.
        let message =
            "Without --http-token-file, the host must be localhost or a loopback address.\n";
        return (StatusCode::FORBIDDEN, message).into_response();
    }
    let headers = [
        (header::CACHE_CONTROL, "no-store"),
        (
            header::CONTENT_SECURITY_POLICY,
            "default-src 'none'; style-src 'unsafe-inline'; img-src data:",
        ),
    ];
    (headers, next.run(request).await).into_response()
}

fn is_loopback_host(host: &str) -> bool {
    host.parse::<Authority>().is_ok_and(|authority| {
        let name = authority.host().trim_matches(['[', ']']);
        name == "localhost"
            || name
                .parse::<IpAddr>()
                .is_ok_and(|address| address.is_loopback())
    })
}

async fn fetch_status(dashboard: Arc<Dashboard>) -> Result<ClusterStatus, ClientError> {
    let fetch = move || {
        dashboard
            .client
            .lock()
            .expect("no request panics")
            .get_status()
    };
    tokio::task::spawn_blocking(fetch)
        .await
        .expect("no request panics")
}

async fn serve_page(State(dashboard): State<Arc<Dashboard>>) -> Response {
    let (status_code, page) = match fetch_status(dashboard).await {
        Ok(status) => (StatusCode::OK, page::render_status(&status)),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, page::render_error(&error)),
    };
    (status_code, Html(page.into_string())).into_response()
}

async fn serve_metrics(State(dashboard): State<Arc<Dashboard>>) -> Response {
    const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
    match fetch_status(dashboard).await {
        Ok(status) => (
            [(header::CONTENT_TYPE, CONTENT_TYPE)],
            metrics::format_metrics(&status),
        )
            .into_response(),
        Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error.to_string()).into_response(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_loopback_is_served_without_a_token() {
        let validate =
            |address: &str, token| validate_access(address.parse().unwrap(), token).is_ok();
        assert!(validate("127.0.0.1:7480", None));
        assert!(validate("[::1]:7480", None));
        assert!(!validate("0.0.0.0:7480", None));
        assert!(!validate("0.0.0.0:7480", Some("")));
        assert!(validate("0.0.0.0:7480", Some("0123456789abcdef")));
    }
}
