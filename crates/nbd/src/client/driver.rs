//! The background task that owns a client's connection.
//!
//! One loop sends the queued requests, and another matches replies to them by cookie. When either
//! loop ends, the task ends, and every call that is still waiting fails.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;

use bytes::Bytes;
use parking_lot::Mutex;
use tidewater_device::{Error, PAYLOAD_BYTES_MAX, Reply, Request};
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::sync::{Semaphore, mpsc, oneshot};

use super::handshake::Context;
use super::replies;
use crate::error::ProtocolError;
use crate::outbox::{Frame, Outbox};
use crate::protocol::{
    Command, RECEIVE_BUFFER_BYTES, REQUESTS_IN_FLIGHT_MAX, command, command_flag,
};

/// The longest range of whole blocks that a command can name.
const RANGE_BYTES_MAX: u64 = (1 << 32) - 4096;

type ReplySender = oneshot::Sender<Result<Reply, Error>>;

/// A request that is queued for sending, and the channel for its reply.
#[derive(Debug)]
pub(super) struct Call {
    command: Command,
    payload: Bytes,
    reply_sender: ReplySender,
}

/// The requests that have been sent and have had no reply, by cookie.
struct InFlight {
    calls: Mutex<HashMap<u64, (Command, ReplySender)>>,
    /// One permit for each further request that may be sent.
    permits: Semaphore,
}

impl Call {
    pub(super) fn goodbye(reply_sender: ReplySender) -> Self {
        Self {
            command: Command {
                flags: 0,
                kind: command::DISCONNECT,
                cookie: 0,
                offset: 0,
                length: 0,
            },
            payload: Bytes::new(),
            reply_sender,
        }
    }

    /// Translates a request into an NBD command. Only a request that the protocol cannot carry is
    /// refused here. The server checks everything else.
    pub(super) fn new(request: Request, reply_sender: ReplySender) -> Result<Self, Error> {
        let fua_flag = |fua| if fua { command_flag::FUA } else { 0 };
        let mut payload = Bytes::new();
        let (kind, flags, offset, length) = match request {
            Request::Read { offset, length } => (
                command::READ,
                command_flag::DO_NOT_FRAGMENT,
                offset,
                length.into(),
            ),
            Request::Write { offset, data, fua } => {
                payload = data;
                (command::WRITE, fua_flag(fua), offset, payload.len() as u64)
            }
            Request::Zero {
                offset,
                length,
                fua,
            } => (command::WRITE_ZEROES, fua_flag(fua), offset, length),
            Request::Flush => (command::FLUSH, 0, 0, 0),
            Request::Extents { offset, length } => (
                command::BLOCK_STATUS,
                0,
                offset,
                length.min(RANGE_BYTES_MAX),
            ),
        };
        let carries_data = matches!(kind, command::READ | command::WRITE);
        let length = u32::try_from(length)
            .ok()
            .filter(|&length| !carries_data || length <= PAYLOAD_BYTES_MAX)
            .ok_or(Error::Invalid { offset, length })?;
        Ok(Self {
            command: Command {
                flags,
                kind,
                cookie: 0,
                offset,
                length,
            },
            payload,
            reply_sender,
        })
    }
}

/// Runs the connection until it fails or the client is dropped. Block status is asked in `context`.
pub(super) async fn drive(
    stream: impl AsyncRead + AsyncWrite,
    mut queue: mpsc::Receiver<Call>,
    context: Option<Context>,
) {
    let (reader, writer) = tokio::io::split(stream);
    let reader = BufReader::with_capacity(RECEIVE_BUFFER_BYTES, reader);
    let in_flight = InFlight {
        calls: Mutex::default(),
        permits: Semaphore::new(REQUESTS_IN_FLIGHT_MAX),
    };
    let outcome = tokio::select! {
        biased;
        outcome = receive(reader, &in_flight, context) => outcome,
        outcome = send(writer, &mut queue, &in_flight) => outcome,
    };
    if let Err(error) = outcome {
        tracing::debug!(%error, "an NBD client lost its connection");
    }
}

async fn send(
    mut writer: impl AsyncWrite + Unpin,
    queue: &mut mpsc::Receiver<Call>,
    in_flight: &InFlight,
) -> io::Result<()> {
    let mut outbox = Outbox::default();
    let mut cookie = 0;
    loop {
        // Wait until there is room for a request. Only this loop takes permits, so the permit is
        // still free after it is released here.
        let permit = in_flight
            .permits
            .acquire()
            .await
            .expect("the semaphore is never closed");
        drop(permit);
        let Some(first) = queue.recv().await else {
            return Ok(());
        };
        let others = std::iter::from_fn(|| queue.try_recv().ok());
        let batch = [first]
            .into_iter()
            .chain(others)
            .take(in_flight.permits.available_permits());
        for Call {
            command,
            payload,
            reply_sender,
        } in batch
        {
            if reply_sender.is_closed() {
                continue;
            }
            cookie += 1;
            let command = Command { cookie, ..command };
            in_flight.permits.forget_permits(1);
            in_flight
                .calls
                .lock()
                .insert(cookie, (command, reply_sender));
            outbox.push(Frame::new(|header| command.encode(header), payload));
        }
        poll_fn(|context| outbox.poll_send(context, &mut writer)).await?;
    }
}

async fn receive(
    mut reader: impl AsyncRead + Unpin,
    in_flight: &InFlight,
    context: Option<Context>,
) -> io::Result<()> {
    loop {
        let header = replies::read_header(&mut reader).await?;
        let sent = in_flight
            .calls
            .lock()
            .get(&header.cookie)
            .map(|(command, _)| *command);
        let command = sent.ok_or(ProtocolError::UnknownCookie {
            cookie: header.cookie,
        })?;
        let outcome = replies::read_body(&mut reader, header, &command, context).await?;
        if let Some((_, reply_sender)) = in_flight.calls.lock().remove(&header.cookie)
            && reply_sender.send(outcome).is_err()
        {
            tracing::trace!(?command, "the caller stopped waiting for an NBD reply");
        }
        in_flight.permits.add_permits(1);
    }
}
