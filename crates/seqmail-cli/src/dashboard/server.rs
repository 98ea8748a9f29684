//! The HTTP server. It is read-only, and keeps other web pages from reading it.

use std::io;
use std::net::{IpAddr, TcpListener};
use std::sync::{Arc, Mutex, PoisonError};

use axum::Router;
use axum::extract::{Request, State};
use axum::http::uri::Authority;
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use tokio::runtime::{Builder, Runtime};
use tower_http::CompressionLevel;
use tower_http::compression::CompressionLayer;

use super::exposition::format_metrics;
use super::snapshot::Snapshot;

/// By path, with the content type. The page refers to them relatively, so it works behind a prefix.
const ASSETS: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("assets/style.css")),
    ("/main.js", JAVASCRIPT, include_str!("assets/main.js")),
    ("/charts.js", JAVASCRIPT, include_str!("assets/charts.js")),
    ("/nodes.js", JAVASCRIPT, include_str!("assets/nodes.js")),
    ("/view.js", JAVASCRIPT, include_str!("assets/view.js")),
];
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

const SECURITY_HEADERS: [(&str, &str); 4] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
         img-src data:; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    ),
    ("cross-origin-resource-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];

/// Serves until it is dropped.
pub(super) struct Server {
    shared: Arc<Shared>,
    _runtime: Runtime,
}

/// The last snapshot, or why the last poll failed.
pub(super) type PollResult = Result<Arc<Snapshot>, String>;

struct Shared {
    allowed_hosts: Vec<String>,
    last_poll: Mutex<PollResult>,
}

impl Server {
    pub fn start(
        listener: TcpListener,
        allowed_hosts: Vec<String>,
        snapshot: Snapshot,
    ) -> io::Result<Self> {
        let last_poll = Mutex::new(Ok(Arc::new(snapshot)));
        let shared = Arc::new(Shared { allowed_hosts, last_poll });
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        runtime.spawn(axum::serve(listener, build_router(shared.clone())).into_future());
        Ok(Self { shared, _runtime: runtime })
    }

    pub fn publish(&self, result: PollResult) {
        *self.shared.last_poll.lock().unwrap_or_else(PoisonError::into_inner) = result;
    }
}

pub(super) fn parse_host_name(text: &str) -> Result<String, &'static str> {
    let name = text.trim().parse::<Authority>().ok().filter(|name| name.host() == name.as_str());
    name.map(|name| name.to_string()).ok_or("expected a host name without a scheme or a port")
}

impl Shared {
    fn respond<T: IntoResponse>(
        &self,
        content_type: &'static str,
        get_body: fn(&Snapshot) -> T,
    ) -> Response {
        let last_poll = self.last_poll.lock().unwrap_or_else(PoisonError::into_inner).clone();
        match last_poll {
            Ok(snapshot) => {
                ([(header::CONTENT_TYPE, content_type)], get_body(&snapshot)).into_response()
            }
            Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error).into_response(),
        }
    }

    /// DNS rebinding needs a name that the other page's owner controls, so any IP address is safe.
    /// The port is ignored, because a tunnel changes it.
    fn is_allowed_host(&self, host_header: &str) -> bool {
        let Ok(authority) = host_header.parse::<Authority>() else { return false };
        let host = authority.host();
        let mut names = self.allowed_hosts.iter().map(String::as_str).chain(["localhost"]);
        host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
            || names.any(|name| name.eq_ignore_ascii_case(host))
    }
}

fn build_router(shared: Arc<Shared>) -> Router {
    let mut router = Router::new();
    for (path, content_type, body) in ASSETS {
        router = router.route(path, get(([(header::CONTENT_TYPE, content_type)], body)));
    }
    let get_page_data = async |State(shared): State<Arc<Shared>>| {
        shared.respond("application/json", |snapshot| snapshot.page_json.clone())
    };
    let get_metrics = async |State(shared): State<Arc<Shared>>| {
        shared.respond(prometheus::TEXT_FORMAT, format_metrics)
    };
    (router.route("/data", get(get_page_data)).route("/metrics", get(get_metrics)))
        .layer(middleware::from_fn_with_state(shared.clone(), guard_request))
        .layer(CompressionLayer::new().quality(CompressionLevel::Precise(3)))
        .with_state(shared)
}

async fn guard_request(
    State(shared): State<Arc<Shared>>,
    request: Request,
    next: Next,
) -> Response {
    let host = request.headers().get(header::HOST).and_then(|host| host.to_str().ok());
    let response = match host.unwrap_or_default() {
        host if shared.is_allowed_host(host) => next.run(request).await,
        host => {
            let error = format!("host {host:?} is not allowed; use localhost, or --allow-host\n");
            (StatusCode::FORBIDDEN, error).into_response()
        }
    };
    (SECURITY_HEADERS, response).into_response()
}
