//! A TCP relay that delays one marked message, as a slow network would.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;

use anyhow::{Context, Result};
use tidewater_rig::TIMEOUT;

/// Bytes that the relay holds back, along with everything behind them on their connection.
pub(crate) struct Delayed {
    release: Sender<()>,
    server_closed: Receiver<()>,
    client_closed: Receiver<()>,
}

impl Delayed {
    /// Sends the bytes on, and waits until the server has closed their connection.
    pub(crate) fn deliver(self) -> Result<()> {
        self.release.send(())?;
        self.await_server()
    }

    /// Sends the bytes on, and waits until the client's close has followed them.
    pub(crate) fn deliver_and_close(&self) -> Result<()> {
        self.release.send(())?;
        Ok(self.client_closed.recv_timeout(TIMEOUT)?)
    }

    /// Waits until the server has closed the connection.
    pub(crate) fn await_server(&self) -> Result<()> {
        Ok(self.server_closed.recv_timeout(TIMEOUT)?)
    }
}

/// Relays each connection of `listener` to `server`. Whatever a client sends that holds `marker`
/// is delayed, and announced on the returned channel.
pub(crate) fn relay(
    listener: TcpListener,
    server: SocketAddr,
    marker: &'static [u8],
) -> Receiver<Delayed> {
    let (announce, announced) = mpsc::channel();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let announce = announce.clone();
            thread::spawn(move || carry(client, TcpStream::connect(server)?, marker, &announce));
        }
    });
    announced
}

fn carry(
    mut client: TcpStream,
    mut server: TcpStream,
    marker: &[u8],
    announce: &Sender<Delayed>,
) -> Result<()> {
    let (release, released) = mpsc::channel();
    let (pass_close, client_closed) = mpsc::channel();
    let (close, server_closed) = mpsc::channel();
    let (mut from_server, mut to_client) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || {
        // The client may be gone long before the server has finished.
        io::copy(&mut from_server, &mut to_client).ok();
        io::copy(&mut from_server, &mut io::sink()).ok();
        to_client.shutdown(Shutdown::Both).ok();
        close.send(())
    });
    let mut delayed = Some(Delayed {
        release,
        server_closed,
        client_closed,
    });
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length @ 1..) = client.read(&mut buffer) {
        let bytes = &buffer[..length];
        let is_marked = bytes.windows(marker.len()).any(|window| window == marker);
        if let Some(delayed) = delayed.take_if(|_| is_marked) {
            announce.send(delayed).ok().context("the test has ended")?;
            released.recv()?;
        }
        server.write_all(bytes)?;
    }
    server.shutdown(Shutdown::Write)?;
    pass_close.send(()).ok();
    Ok(())
}
