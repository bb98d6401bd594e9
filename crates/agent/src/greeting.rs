//! How a connection between agents begins.

use std::io;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use socket2::SockRef;
use tidewater_mirror::wire::{FrameReader, FrameWriter, exchange_versions};
use tidewater_ownership::{CopyId, DiskId, DiskName, Epoch, Holder, Position};
use tidewater_transport::Connection;

use crate::context::Context;

/// From dialling to the answer. Whoever answers takes less, even if it has to wait for something.
pub(crate) const PATIENCE: Duration = Duration::from_secs(5);
const BYTES_MAX: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub disk: DiskId,
    pub name: DiskName,
    /// The copy that is wanted.
    pub copy: CopyId,
    pub wish: Wish,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Wish {
    /// An owner's stream follows.
    Mirror { from: CopyId, epoch: Epoch },
    /// A guest's requests follow, as NBD. They start once the session's earlier attempts have ended.
    Forward { session: u64, attempt: u64 },
    /// An owner that is starting asks where its replica has got to.
    Probe { from: CopyId },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Answer {
    Mirror,
    Forward {
        unbroken_since: Epoch,
    },
    Probe(Position),
    /// The epoch is too old.
    Fenced,
    Refused(String),
}

pub(crate) async fn dial(
    context: &Context,
    to: &Holder,
    greeting: &Greeting,
) -> io::Result<(Connection, Answer)> {
    let host = &to.host;
    let address = context
        .address_of(host)
        .ok_or_else(|| io::Error::other(format!("{host} has no address")))?;
    let dialled = async {
        let mut connection = context.security.connect(&address, host.as_str()).await?;
        // What was not delivered when a connection is given up must never be.
        SockRef::from(&connection).set_linger(Some(Duration::ZERO))?;
        exchange_versions(&mut connection).await?;
        FrameWriter::new(&mut connection).write(greeting, &[]).await?;
        match FrameReader::new(&mut connection, BYTES_MAX).read().await?.0 {
            Answer::Refused(reason) => Err(io::Error::other(reason)),
            answer => Ok((connection, answer)),
        }
    };
    let result = tokio::time::timeout(PATIENCE, dialled).await.map_err(io::Error::from).flatten();
    result.map_err(|error| io::Error::new(error.kind(), format!("{host} ({address}): {error}")))
}

pub(crate) async fn hear(connection: &mut Connection) -> io::Result<Greeting> {
    exchange_versions(connection).await?;
    Ok(FrameReader::new(connection, BYTES_MAX).read().await?.0)
}

pub(crate) async fn answer(connection: &mut Connection, answer: &Answer) -> io::Result<()> {
    tokio::time::timeout(PATIENCE, FrameWriter::new(connection).write(answer, &[])).await?.map(drop)
}

/// The bytes that a link carries for each byte sent on `connection`: Ethernet, IP and TCP headers
/// on each segment, and a little slack so that no queue builds up.
pub(crate) fn overhead(connection: &Connection) -> f64 {
    let segment = SockRef::from(connection).tcp_mss().unwrap_or(1448).max(536);
    1.003 + 66.0 / f64::from(segment)
}
