//! Gives a problem document for a request that is no HTTP, or whose headers are too long.
//!
//! The HTTP library answers those by itself, with an empty body. So whatever it writes between our answers is held back.

use crate::refusal::Refusal;
use axum::response::Response;
use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};
use stepwise_types::api::{Cause, Problem};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

/// How long the rest of such a request is read. Closing on unread bytes would reset the connection.
const LINGER: Duration = Duration::from_secs(1);

/// What we say in place of the library.
pub fn refusal(error: hyper::Error) -> Refusal {
    Problem::new(if error.is_parse_too_large() { Cause::TooLarge } else { Cause::Malformed }, error).into()
}

/// Whether a connection has an answer of ours under way.
#[derive(Default)]
pub struct Answering {
    is_unflushed: AtomicBool,
    open: Arc<()>,
}

impl Answering {
    /// Starts an answer. It lasts until the first flush after the result is dropped.
    pub fn begin(&self) -> Arc<()> {
        self.is_unflushed.store(true, Relaxed);
        self.open.clone()
    }
}

/// A connection that carries only our own answers.
pub struct OwnAnswers<'a, S> {
    stream: S,
    answering: &'a Answering,
    has_held_back: bool,
}

impl<'a, S: AsyncRead + AsyncWrite + Unpin> OwnAnswers<'a, S> {
    pub fn new(stream: S, answering: &'a Answering) -> Self {
        Self { stream, answering, has_held_back: false }
    }

    /// Answers in the library's place, if that wanted to answer.
    pub async fn close_with(mut self, response: Response) -> io::Result<()> {
        if !self.has_held_back {
            return Ok(());
        }
        let (head, body) = response.into_parts();
        let body = axum::body::to_bytes(body, usize::MAX).await.map_err(io::Error::other)?;
        let mut answer =
            format!("HTTP/1.1 {}\r\ncontent-length: {}\r\nconnection: close\r\n", head.status, body.len())
                .into_bytes();
        for (name, value) in &head.headers {
            answer.extend([name.as_ref(), b": ".as_slice(), value.as_bytes(), b"\r\n"].concat());
        }
        self.stream.write_all(&[&answer[..], b"\r\n", &body].concat()).await?;
        self.stream.shutdown().await?;
        tokio::time::timeout(LINGER, tokio::io::copy(&mut self.stream, &mut tokio::io::sink()))
            .await?
            .map(drop)
    }

    fn holds_back(&mut self) -> bool {
        self.has_held_back |= !self.answering.is_unflushed.load(Relaxed);
        self.has_held_back
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for OwnAnswers<'_, S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> AsyncWrite for OwnAnswers<'_, S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        if self.holds_back() {
            return Poll::Ready(Ok(slices.iter().map(|slice| slice.len()).sum()));
        }
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    /// The library flushes only when it has written all that it holds.
    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.answering.is_unflushed.store(Arc::strong_count(&self.answering.open) > 1, Relaxed);
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.has_held_back {
            Poll::Ready(Ok(()))
        } else {
            Pin::new(&mut self.stream).poll_shutdown(context)
        }
    }
}
