//! Accepts connections, and speaks HTTP on them until they fall silent.

use crate::{
    access::{Door, Peer, Viewer},
    limits::{Caller, Origin, Queues, Seat, Seats, in_turn},
    unparsed::{self, Answering, OwnAnswers},
};
use axum::{
    Router,
    extract::Request,
    http::{HeaderMap, HeaderName, HeaderValue, header},
    response::{IntoResponse, Response},
};
use http_body_util::BodyExt;
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use std::{convert::Infallible, io, net::IpAddr, sync::Arc, time::Duration};
use stepwise_types::{Hash, api::CHAIN_HEADER};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    task::JoinSet,
};
use tokio_io_timeout::TimeoutStream;
use tower::ServiceExt;

const BACKLOG: i32 = 4096;

/// The wait for a request's headers, which is also how long an idle connection is kept.
const IDLE: Duration = Duration::from_secs(75);

/// The wait for a client to read some of its answer.
const WRITE_STALL: Duration = Duration::from_secs(15);

/// A connection's buffers, and so the size of a request's line and headers.
const BUFFER_BYTES: usize = 32 << 10;

/// What a listener serves.
#[derive(Clone)]
pub struct Site {
    router: Router,
    chain_id: Option<HeaderValue>,
}

impl Site {
    /// A host that is only a witness has no chain.
    pub fn new(router: Router, chain_id: Option<Hash>) -> Self {
        Self { router, chain_id: chain_id.map(|id| id.to_string().try_into().expect("it is hex")) }
    }

    /// Adds the headers that every answer has.
    fn finish(&self, answer: impl IntoResponse) -> Response {
        let mut response = answer.into_response();
        let headers = response.headers_mut();
        // No cache may pass off an old answer as current, and no browser may take JSON for a page.
        headers.insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
        headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
        // A URL can come to serve another chain between two requests.
        headers.extend(self.chain_id.clone().map(|id| (const { HeaderName::from_static(CHAIN_HEADER) }, id)));
        response
    }
}

/// Lengthens the queue of connections to accept. Past the default, a client waits a second to connect.
pub fn widen_backlog(listener: &TcpListener) -> io::Result<()> {
    Ok(rustix::net::listen(listener, BACKLOG)?)
}

/// Serves up to `limit` connections and a few spare ones. It never returns; dropping it closes them all.
pub async fn accept(listener: TcpListener, door: Door, site: Site, limit: usize) {
    let (mut seats, queues) =
        (Seats::new(limit), Arc::new(Queues::new(Handle::current().metrics().num_workers())));
    let mut tasks = JoinSet::new();
    loop {
        let (stream, address) = match listener.accept().await {
            Ok((stream, peer)) => (stream, peer.ip()),
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        while tasks.try_join_next().is_some() {}
        let (was_full, (seat, pushed_out)) = (seats.is_full(), seats.admit(address));
        let (door, site, queues) = (door.clone(), site.clone(), queues.clone());
        tasks.spawn(async move {
            tokio::select! {
                _ = pushed_out => {}
                () = in_turn(&queues, || seat.caller(), Box::pin(greet(stream, door, &site, (address, &seat)))) => {}
            }
        });
        // The connection that gave way must free its file.
        if was_full {
            tasks.join_next().await;
        }
    }
}

async fn greet(stream: TcpStream, door: Door, site: &Site, origin: (IpAddr, &Seat)) {
    let _ = stream.set_nodelay(true);
    let mut stream = TimeoutStream::new(stream);
    stream.set_write_timeout(Some(WRITE_STALL));
    let stream = Box::pin(stream);
    match door {
        Door::Open => {
            let (address, seat) = origin;
            seat.claim(Caller::new(Viewer::Operator, address));
            converse(stream, site, origin, None, &|_| Viewer::Operator).await;
        }
        Door::Token(token) => converse(stream, site, origin, None, &|headers| token.viewer(headers)).await,
        Door::Tls(tls) => {
            if let Some((stream, peer)) = tls.accept(stream).await {
                let peer = Arc::new(peer);
                converse(stream, site, origin, Some(&peer), &|_| peer.viewer()).await;
            }
        }
    }
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    site: &Site,
    (address, seat): (IpAddr, &Seat),
    peer: Option<&Arc<Peer>>,
    viewer_of: &(dyn Fn(&HeaderMap) -> Viewer + Sync),
) {
    let answering = Answering::default();
    let service = service_fn(|mut request: Request<Incoming>| {
        let answer = answering.begin();
        let viewer = viewer_of(request.headers());
        let caller = Caller::new(viewer, address);
        let origin = Origin { address, is_spare: !seat.claim(caller) };
        request.extensions_mut().insert(viewer);
        request.extensions_mut().insert(origin);
        if let Some(peer) = peer {
            request.extensions_mut().insert(peer.clone());
        }
        let response = caller.asks(site.router.clone().oneshot(request));
        async move {
            let mut response = site.finish(response.await?);
            if origin.is_spare || matches!(viewer, Viewer::Barred(_)) {
                response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
            }
            // The body keeps the answer open.
            Ok::<_, Infallible>(response.map(|body| {
                body.map_err(move |error| {
                    let _open = &answer;
                    error
                })
            }))
        }
    });
    // An error here is the client's broken connection or broken HTTP, and ends only this connection.
    let mut stream = OwnAnswers::new(stream, &answering);
    let served = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE)
        .max_buf_size(BUFFER_BYTES)
        .max_header_size(BUFFER_BYTES)
        .serve_connection(TokioIo::new(&mut stream), service)
        .await;
    if let Err(error) = served {
        let _ = stream.close_with(site.finish(unparsed::refusal(error))).await;
    }
}
