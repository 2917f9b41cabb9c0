//! Bounds the requests and the memory of each kind of work. Past a bound, a request is refused at once.

use super::{
    Origin,
    bounds::{self, Bounds},
    rate::Rate,
    room::{Room, Taken},
};
use crate::refusal::Refusal;
use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::{DefaultBodyLimit, Extension, Request, State},
    http::{StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::StreamExt;
use std::{
    num::NonZeroU32,
    pin::pin,
    sync::Arc,
    time::{Duration, Instant},
};
use stepwise_types::api::{Cause, Problem};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

/// The time that a client has to send a body.
const BODY_TIME: Duration = Duration::from_secs(30);

/// Bodies up to this size are not charged, since each connection has buffers of that order anyway.
/// A flood of large bodies therefore cannot keep out a small one, such as an approval.
const FREE_BYTES: usize = 32 << 10;

/// One kind of work, with room of its own.
#[derive(Clone)]
pub struct Lane {
    pub bounds: Bounds,
    requests: Room,
    memory: Room,
    /// The connections that its requests share with those of other lanes, and its number among them.
    connections: Option<(Room, usize)>,
    rate: Arc<Rate>,
    /// Tells the large body that has been arriving the longest to give up its room.
    crowded: Arc<Notify>,
}

/// A body, and the room that it takes for as long as it is held.
struct Charged<T> {
    bytes: T,
    _room: Option<Taken>,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Charged<T> {
    fn as_ref(&self) -> &[u8] {
        self.bytes.as_ref()
    }
}

/// [`Lane::pass`] as a middleware.
pub async fn admit(
    State(lane): State<Lane>,
    Extension(origin): Extension<Origin>,
    request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    lane.pass(origin, request, |request| next.run(request)).await
}

impl Lane {
    /// Each request that waits holds a connection, so no lane gets more than half of those.
    pub fn new(bounds: Bounds, requests_per_second: NonZeroU32) -> Self {
        let requests = Room::new(bounds.requests.min(bounds::connections() / 2));
        let memory = Room::new(bounds.memory_bytes);
        let rate = Rate::new(requests_per_second).into();
        Self { bounds, requests, memory, connections: None, rate, crowded: Arc::default() }
    }

    /// Makes it the lane with this `number` among several, whose waiting requests together leave `connections` free.
    pub fn sharing(self, connections: &Room, number: usize) -> Self {
        Self { connections: (!self.bounds.reserved).then(|| (connections.clone(), number)), ..self }
    }

    /// Receives the body, then runs the handler if it has room.
    pub async fn pass<F: Future<Output = Response>>(
        &self,
        origin: Origin,
        request: Request,
        handler: impl FnOnce(Request) -> F,
    ) -> Result<Response, Refusal> {
        let (parts, body) = request.into_parts();
        if origin.is_spare && !self.bounds.reserved {
            discard(body.into_data_stream());
            return Err(busy("connections"));
        }
        if !self.rate.allows(origin.address, Instant::now()) {
            discard(body.into_data_stream());
            return Err(busy("requests a second from this address"));
        }
        // The body comes first, so that a slow sender holds no place among the requests.
        let body = self.receive(body).await?;
        let Some(_place) = self.place() else {
            // Left open, the connections of refused requests would take the other lanes' share.
            return Ok(([(header::CONNECTION, "close")], busy("requests")).into_response());
        };
        let mut request = Request::from_parts(parts, body.clone().into());
        DefaultBodyLimit::disable().apply(&mut request);
        let response = handler(request).await;
        drop(body);
        if response.body().size_hint().upper().is_some_and(|bytes| bytes <= FREE_BYTES as u64) {
            return Ok(response);
        }
        let (parts, answer) = response.into_parts();
        // A 4xx would tell the sender that nothing was taken.
        let no_room = |refusal| match parts.status {
            StatusCode::ACCEPTED => Problem::new(Cause::AnswerLost, "send the same bytes again").into(),
            _ => refusal,
        };
        let bytes = axum::body::to_bytes(answer, usize::MAX).await.map_err(|_| no_room(busy("answers")))?;
        let answer = Charged { _room: self.charge(bytes.len()).map_err(no_room)?, bytes };
        Ok(Response::from_parts(parts, Bytes::from_owner(answer).into()))
    }

    fn place(&self) -> Option<(Taken, Option<Taken>)> {
        let connection = match &self.connections {
            Some((room, number)) => Some(room.take_for(*number)?),
            None => None,
        };
        Some((self.requests.take(1)?, connection))
    }

    async fn receive(&self, body: Body) -> Result<Bytes, Refusal> {
        if body.is_end_stream() {
            return Ok(Bytes::new());
        }
        let announced = body.size_hint().lower();
        let mut chunks = body.into_data_stream();
        let slow = || Problem::new(Cause::SlowRequest, format!("the limit is {} s", BODY_TIME.as_secs()));
        let result = timeout(BODY_TIME, self.collect(announced, &mut chunks)).await.map_err(|_| slow())?;
        result.inspect_err(|_| discard(chunks))
    }

    /// Charges for bytes as they arrive, so that announcing a large body reserves nothing.
    async fn collect(&self, announced: u64, chunks: &mut BodyDataStream) -> Result<Bytes, Refusal> {
        let limit = self.bounds.body_bytes;
        let too_large =
            || Problem::new(Cause::TooLarge, format!("this route takes a body of {limit} bytes at most"));
        if announced > limit as u64 {
            return Err(too_large().into());
        }
        let mut body = Charged { bytes: Vec::new(), _room: None };
        let mut pushed_out = pin!(self.crowded.notified());
        loop {
            let chunk = tokio::select! {
                biased;
                () = &mut pushed_out, if body._room.is_some() => return Err(busy("large bodies")),
                chunk = chunks.next() => chunk,
            };
            let Some(chunk) = chunk else { return Ok(Bytes::from_owner(body)) };
            let chunk = chunk.map_err(|error| Problem::new(Cause::Malformed, error))?;
            let size = body.bytes.len() + chunk.len();
            if size > limit {
                return Err(too_large().into());
            }
            body._room = None;
            body._room = tokio::select! {
                biased;
                () = &mut pushed_out, if size > FREE_BYTES => return Err(busy("large bodies")),
                room = self.make_room(size) => room?,
            };
            body.bytes.extend_from_slice(&chunk);
        }
    }

    /// In a reserved lane the oldest arriving bodies give way, in the end the caller's own. So stalled
    /// senders cannot keep an upload out.
    async fn make_room(&self, bytes: usize) -> Result<Option<Taken>, Refusal> {
        loop {
            match self.charge(bytes) {
                Err(_) if self.bounds.reserved => self.crowded.notify_one(),
                room => return room,
            }
            sleep(Duration::from_millis(1)).await;
        }
    }

    fn charge(&self, bytes: usize) -> Result<Option<Taken>, Refusal> {
        if bytes <= FREE_BYTES {
            return Ok(None);
        }
        self.memory.take(bytes).map(Some).ok_or_else(|| busy("large bodies"))
    }
}

/// Reads and drops the rest of a refused body. Closing on unread bytes would reset the connection,
/// and a client that is still sending would never see the refusal.
pub fn discard(chunks: BodyDataStream) {
    let drain = chunks.take_while(|chunk| std::future::ready(chunk.is_ok())).for_each(|_| async {});
    tokio::spawn(timeout(Duration::from_secs(5), drain));
}

/// The refusal at a limit on concurrent work.
pub fn busy(what: &str) -> Refusal {
    Problem::new(Cause::Busy, format!("the node is at its limit of {what}")).into()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::listener;
    use axum::{Router, middleware::from_fn_with_state, routing::post};
    use std::net::SocketAddr;
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::{TcpListener, TcpStream},
        sync::mpsc,
    };

    const LARGE: usize = 1 << 20;
    const ORDINARY: Bounds = Bounds { requests: 2, body_bytes: LARGE, memory_bytes: LARGE, reserved: false };

    /// `/hold` reports that it has begun and never answers. `/echo` shares its lane; `/govern` does not.
    struct Server {
        address: SocketAddr,
        begun: mpsc::Receiver<()>,
    }

    impl Server {
        async fn start(connections: usize) -> Self {
            let (begin, begun) = mpsc::channel(8);
            let hold = move || async move {
                begin.send(()).await.unwrap();
                std::future::pending::<()>().await
            };
            let lane = |bounds| from_fn_with_state(Lane::new(bounds, NonZeroU32::MAX), admit);
            let echo = post(async |body: Bytes| body.len().to_string());
            let ordinary = Router::new().route("/hold", post(hold)).route("/echo", echo.clone());
            let ordinary = ordinary.route("/take", post((StatusCode::ACCEPTED, vec![0; FREE_BYTES + 1])));
            let reserved =
                Router::new().route("/govern", echo).layer(lane(Bounds { reserved: true, ..ORDINARY }));
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let address = listener.local_addr().unwrap();
            tokio::spawn(listener::accept(
                listener,
                crate::access::Door::Open,
                listener::Site::new(ordinary.layer(lane(ORDINARY)).merge(reserved), None),
                connections,
            ));
            Self { address, begun }
        }

        async fn send(&self, path: &str, headers: &str, body: &[u8]) -> TcpStream {
            let mut stream = TcpStream::connect(self.address).await.unwrap();
            let head = format!("POST {path} HTTP/1.1\r\nHost: test\r\n{headers}\r\n\r\n");
            stream.write_all(&[head.as_bytes(), body].concat()).await.unwrap();
            stream
        }

        async fn post(&self, path: &str, bytes: usize) -> TcpStream {
            self.send(path, &format!("Content-Length: {bytes}"), &vec![b' '; bytes]).await
        }

        async fn hold(&mut self, bytes: usize) -> TcpStream {
            let stream = self.post("/hold", bytes).await;
            self.begun.recv().await.unwrap();
            stream
        }
    }

    async fn status(mut stream: TcpStream) -> u16 {
        let mut line = [0; 12];
        stream.read_exact(&mut line).await.unwrap();
        str::from_utf8(&line[9..]).unwrap().parse().unwrap()
    }

    #[tokio::test]
    async fn a_full_lane_refuses_and_leaves_the_others_free() {
        let mut server = Server::start(64).await;
        let _held = [server.hold(0).await, server.hold(0).await];
        assert_eq!(status(server.post("/echo", 1).await).await, 429);
        assert_eq!(status(server.post("/govern", 1).await).await, 200);
    }

    #[tokio::test]
    async fn large_bodies_share_a_bound_that_small_ones_pass() {
        let mut server = Server::start(64).await;
        let _held = server.hold(LARGE).await;
        assert_eq!(status(server.post("/echo", FREE_BYTES + 1).await).await, 429);
        assert_eq!(status(server.post("/echo", FREE_BYTES).await).await, 200);
    }

    #[tokio::test]
    async fn what_was_taken_gets_no_4xx_when_its_answer_has_no_room() {
        let mut server = Server::start(64).await;
        assert_eq!(status(server.post("/take", 1).await).await, 202);
        let _held = server.hold(LARGE).await;
        assert_eq!(status(server.post("/take", 1).await).await, 503);
    }

    #[tokio::test]
    async fn a_stalled_sender_gives_way_to_an_upload() {
        let lane = Lane::new(Bounds { reserved: true, ..ORDINARY }, NonZeroU32::MAX);
        let stall = |bytes| {
            let start = futures::stream::iter([Ok::<_, std::io::Error>(vec![0; bytes])]);
            Box::pin(lane.receive(Body::from_stream(start.chain(futures::stream::pending()))))
        };
        let (mut approval, mut older, mut newer) = (stall(9), stall(LARGE / 2), stall(LARGE / 2));
        for sender in [&mut approval, &mut older, &mut newer] {
            assert!(futures::poll!(sender).is_pending());
        }
        let (older, upload) = tokio::join!(older, lane.receive(vec![0; LARGE / 2].into()));
        assert!(older.unwrap_err().0.is(Cause::Busy));
        assert_eq!(upload.unwrap().len(), LARGE / 2);
        assert!(futures::poll!(approval).is_pending() && futures::poll!(newer).is_pending());
    }

    #[tokio::test]
    async fn a_body_past_the_limit_is_refused_however_it_comes() {
        let server = Server::start(64).await;
        assert_eq!(status(server.post("/echo", LARGE).await).await, 200);
        assert_eq!(status(server.post("/echo", 16 * LARGE).await).await, 413);
        assert_eq!(status(server.send("/echo", "Content-Length: 99999999999", b"").await).await, 413);
        let chunked = format!("{:x}\r\n{}\r\n0\r\n\r\n", LARGE + 1, " ".repeat(LARGE + 1));
        assert_eq!(
            status(server.send("/echo", "Transfer-Encoding: chunked", chunked.as_bytes()).await).await,
            413
        );
    }

    #[tokio::test]
    async fn past_the_connection_limit_only_reserved_lanes_answer() {
        let mut server = Server::start(32).await;
        let mut idle = Vec::new();
        for _ in 0..31 {
            idle.push(TcpStream::connect(server.address).await.unwrap());
        }
        let _held = server.hold(0).await;
        assert_eq!(status(server.post("/echo", 1).await).await, 429);
        assert_eq!(status(server.post("/govern", 1).await).await, 200);
    }
}
