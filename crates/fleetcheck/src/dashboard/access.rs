//! Who may read the live page and the metrics.

use std::net::{IpAddr, SocketAddr};
use std::sync::LazyLock;

use anyhow::{Result, ensure};
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use percent_encoding::percent_decode_str;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use crate::output::html::{LIVE_ASSETS, REPORT_ASSETS};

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

/// Allows the embedded scripts by their hashes, and no other.
static CONTENT_SECURITY_POLICY: LazyLock<String> = LazyLock::new(|| {
    let [live, report] = [LIVE_ASSETS, REPORT_ASSETS]
        .map(|assets| BASE64_STANDARD.encode(Sha256::digest(assets.script)));
    format!(
        "default-src 'none'; style-src 'unsafe-inline'; img-src data:; connect-src 'self'; \
         script-src 'sha256-{live}' 'sha256-{report}'"
    )
});

/// Returns the readings of `?token=`. A `+` is itself in a pasted token, and a space in a form.
fn list_query_tokens(query: &str) -> impl Iterator<Item = Vec<u8>> {
    (query
        .split('&')
        .find_map(|pair| pair.strip_prefix("token="))
        .into_iter())
    .flat_map(|value| [value.to_owned(), value.replace('+', " ")])
    .map(|value| percent_decode_str(&value).collect())
}

/// Middleware that requires the token or, without one, a loopback `Host` header.
pub async fn authorize_request(
    State(token): State<Option<String>>,
    request: Request,
    next: Next,
) -> Response {
    let request_headers = request.headers();
    let get_header = |name| request_headers.get(name)?.to_str().ok();
    if let Some(token) = &token {
        let bearer =
            get_header(header::AUTHORIZATION).and_then(|value| value.strip_prefix("Bearer "));
        let query_tokens = list_query_tokens(request.uri().query().unwrap_or_default());
        let mut presented = bearer.map(Vec::from).into_iter().chain(query_tokens);
        if !presented.any(|presented| presented.ct_eq(token.as_bytes()).into()) {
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
        (header::CONTENT_SECURITY_POLICY, &CONTENT_SECURITY_POLICY),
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
