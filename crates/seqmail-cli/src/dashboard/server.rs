//! The HTTP server. It is read-only, and answers only below the path of its access token.

use std::collections::VecDeque;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::sync::{Arc, Mutex, PoisonError};

use axum::Router;
use axum::extract::{Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Redirect, Response};
use axum::routing::get;
use axum::serve::{Listener, ListenerExt};
use tokio::runtime::{Builder, Runtime};
use tower_http::CompressionLevel;
use tower_http::compression::CompressionLayer;

use super::exposition::format_metrics;
use super::snapshot::Snapshot;
use super::token::Token;
use crate::format::format_seconds;

/// By path, with the content type. The page refers to them relatively, so it works behind a prefix.
const ASSETS: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("assets/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("assets/style.css")),
    ("/main.js", JAVASCRIPT, include_str!("assets/main.js")),
    ("/charts.js", JAVASCRIPT, include_str!("assets/charts.js")),
    ("/nodes.js", JAVASCRIPT, include_str!("assets/nodes.js")),
    ("/plots.js", JAVASCRIPT, include_str!("assets/plots.js")),
    ("/verdict.js", JAVASCRIPT, include_str!("assets/verdict.js")),
    ("/view.js", JAVASCRIPT, include_str!("assets/view.js")),
    ("/waits.js", JAVASCRIPT, include_str!("assets/waits.js")),
];
const JAVASCRIPT: &str = "text/javascript; charset=utf-8";

const SECURITY_HEADERS: [(&str, &str); 5] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; \
         img-src data:; base-uri 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
    ),
    ("cross-origin-resource-policy", "same-origin"),
    ("referrer-policy", "no-referrer"),
    ("x-content-type-options", "nosniff"),
    ("cache-control", "no-store"),
];

/// Each takes two file descriptors.
const MAX_CONNECTIONS: usize = 128;

/// Serves until it is dropped.
pub(super) struct Server {
    shared: Arc<Shared>,
    _runtime: Runtime,
}

/// The last snapshot, or why the last poll failed.
pub(super) type PollResult = Result<Arc<Snapshot>, String>;

struct Shared {
    token: Token,
    last_poll: Mutex<PollResult>,
}

impl Server {
    pub fn start(listener: TcpListener, token: Token, snapshot: Snapshot) -> io::Result<Self> {
        let last_poll = Mutex::new(Ok(Arc::new(snapshot)));
        let shared = Arc::new(Shared { token, last_poll });
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        runtime.spawn(
            axum::serve(limit_connections(listener), build_router(shared.clone())).into_future(),
        );
        Ok(Self { shared, _runtime: runtime })
    }

    pub fn publish(&self, result: PollResult) {
        *self.shared.last_poll.lock().unwrap_or_else(PoisonError::into_inner) = result;
    }
}

impl Shared {
    fn respond<T: IntoResponse>(
        &self,
        content_type: &'static str,
        get_body: fn(&Snapshot) -> T,
    ) -> Response {
        let last_poll = self.last_poll.lock().unwrap_or_else(PoisonError::into_inner).clone();
        match last_poll {
            // A poll can block on shared storage, and its last verdict must not stay up meanwhile.
            Ok(snapshot) if snapshot.created_at.elapsed() > snapshot.max_age => {
                let age = format_seconds(snapshot.created_at.elapsed().as_secs_f64());
                let error = format!("the dashboard's last poll of the cluster was {age} ago");
                (StatusCode::SERVICE_UNAVAILABLE, error).into_response()
            }
            Ok(snapshot) => {
                let age = [(header::AGE, snapshot.created_at.elapsed().as_secs())];
                ([(header::CONTENT_TYPE, content_type)], age, get_body(&snapshot)).into_response()
            }
            Err(error) => (StatusCode::SERVICE_UNAVAILABLE, error).into_response(),
        }
    }
}

/// Each new connection ends the one that is `MAX_CONNECTIONS` older, so idle ones cannot use up the
/// file descriptors. Browsers and Prometheus reconnect.
fn limit_connections(listener: tokio::net::TcpListener) -> impl Listener<Addr = SocketAddr> {
    let mut sockets = VecDeque::new();
    listener.tap_io(move |stream| {
        sockets.extend(stream.as_fd().try_clone_to_owned().map(TcpStream::from));
        if sockets.len() > MAX_CONNECTIONS
            && let Some(oldest) = sockets.pop_front()
        {
            // It fails if the connection has already ended.
            let _ = oldest.shutdown(Shutdown::Both);
        }
    })
}

fn build_router(shared: Arc<Shared>) -> Router {
    let root = format!("/{}", shared.token);
    // Without the slash, the page's relative references would lose the token.
    let mut router = Router::new().route(&root, get(Redirect::to(&format!("{}/", shared.token))));
    for (path, content_type, body) in ASSETS {
        router = router
            .route(&format!("{root}{path}"), get(([(header::CONTENT_TYPE, content_type)], body)));
    }
    let get_page_data = async |State(shared): State<Arc<Shared>>| {
        shared.respond("application/json", |snapshot| snapshot.page_json.clone())
    };
    let get_events = async |State(shared): State<Arc<Shared>>| {
        shared.respond("application/json", |snapshot| snapshot.timeline_json.clone())
    };
    let get_metrics = async |State(shared): State<Arc<Shared>>| {
        shared.respond(prometheus::TEXT_FORMAT, format_metrics)
    };
    (router
        .route(&format!("{root}/data"), get(get_page_data))
        .route(&format!("{root}/events"), get(get_events))
        .route(&format!("{root}/metrics"), get(get_metrics)))
    .layer(middleware::from_fn_with_state(shared.clone(), guard_request))
    .layer(CompressionLayer::new().quality(CompressionLevel::Precise(3)))
    .with_state(shared)
}

async fn guard_request(
    State(shared): State<Arc<Shared>>,
    request: Request,
    next: Next,
) -> Response {
    let response = if shared.token.matches(request.uri().path().split('/').nth(1).unwrap_or("")) {
        next.run(request).await
    } else {
        let error = "the path lacks the access token; use the URL that `dashboard` printed\n";
        (StatusCode::FORBIDDEN, error).into_response()
    };
    (SECURITY_HEADERS, response).into_response()
}
