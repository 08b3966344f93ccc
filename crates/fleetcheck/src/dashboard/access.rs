//! Who may read the live page and the metrics.

use std::net::{IpAddr, SocketAddr};

use anyhow::{Result, ensure};
use axum::extract::{Query, Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use subtle::ConstantTimeEq;

const MIN_TOKEN_LENGTH: usize = 16;

/// Refuses a short token, and an address other than loopback without a token.
pub fn validate_access(address: SocketAddr, token: Option<&str>) -> Result<()> {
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
pub struct TokenQuery {
    token: Option<String>,
}

/// Middleware that requires the token or, without one, a loopback `Host` header.
pub async fn authorize_request(
    State(token): State<Option<String>>,
    Query(query): Query<TokenQuery>,
    request: Request,
    next: Next,
) -> Response {
    let request_headers = request.headers();
    let get_header = |name| request_headers.get(name)?.to_str().ok();
    if let Some(token) = &token {
        let bearer =
            get_header(header::AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer "));
        let presented = bearer.or(query.token.as_deref()).unwrap_or_default();
        if !bool::from(presented.as_bytes().ct_eq(token.as_bytes())) {
            let message = "Pass the token as `Authorization: Bearer TOKEN` or as `?token=TOKEN`.\n";
            let challenge = [(header::WWW_AUTHENTICATE, "Bearer")];
            return (StatusCode::UNAUTHORIZED, challenge, message).into_response();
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
