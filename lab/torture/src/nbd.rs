//! As much of an NBD client as guests need: the fixed newstyle handshake, TLS, simple replies.

use std::{
    io::{self, BufRead, BufReader, IoSlice, Read, Write},
    net::{SocketAddr, TcpStream},
    path::Path,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use rustix::net::sockopt;
use rustls::{
    ClientConfig, ClientConnection, RootCertStore, StreamOwned,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};

const OPTION_MAGIC: &[u8] = b"IHAVEOPT";
const FIXED_NEWSTYLE_NO_ZEROES: u32 = 3;
const OPTION_START_TLS: u32 = 5;
const OPTION_GO: u32 = 7;
const REPLY_ACK: u32 = 1;
const REPLY_INFO: u32 = 3;
const FLAG_READ_ONLY: u16 = 1 << 1;
const FLAG_WRITE_ZEROES: u16 = 1 << 6;
const REQUEST_MAGIC: u32 = 0x2560_9513;
const REPLY_MAGIC: u32 = 0x6744_6698;

#[derive(Clone, Copy, Debug)]
pub(crate) enum Verb {
    Read = 0,
    Write = 1,
    Flush = 3,
    Trim = 4,
    WriteZeroes = 6,
}

#[derive(Debug)]
pub(crate) struct Header {
    pub(crate) verb: Verb,
    pub(crate) fua: bool,
    pub(crate) cookie: u64,
    pub(crate) offset: u64,
    pub(crate) length: u32,
}

trait Stream: Read + Write + Send {}
impl<T: Read + Write + Send> Stream for T {}

/// A socket on which every write fails once one write has waited for the whole timeout.
///
/// The kernel reports a write that timed out as a success if it took any bytes, and the TLS library
/// hides the errors of some writes. Each retry would otherwise wait for the whole timeout again.
struct TimedSocket {
    socket: TcpStream,
    write_timeout: Duration,
    has_timed_out: bool,
}

impl TimedSocket {
    fn new(socket: TcpStream, write_timeout: Duration) -> io::Result<Self> {
        socket.set_write_timeout(Some(write_timeout))?;
        Ok(Self {
            socket,
            write_timeout,
            has_timed_out: false,
        })
    }
}

impl Read for TimedSocket {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.socket.read(buffer)
    }
}

impl Write for TimedSocket {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice<'_>]) -> io::Result<usize> {
        if self.has_timed_out {
            return Err(io::ErrorKind::TimedOut.into());
        }
        let began = Instant::now();
        let written = self.socket.write_vectored(slices);
        self.has_timed_out = began.elapsed() >= self.write_timeout;
        written
    }

    fn flush(&mut self) -> io::Result<()> {
        self.socket.flush()
    }
}

/// A blocking NBD connection in its transmission phase.
pub(crate) struct Client {
    stream: BufReader<Box<dyn Stream>>,
    /// The socket under `stream`.
    control: Arc<TcpStream>,
    timeout: Duration,
    flags: u16,
}

/// Loads a client's certificates from a directory that is laid out as QEMU and libnbd expect.
pub(crate) fn tls_config(directory: &Path) -> Result<Arc<ClientConfig>> {
    let certificates = |name| -> Result<Vec<_>, _> {
        CertificateDer::pem_file_iter(directory.join(name))?.collect()
    };
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates("ca-cert.pem")?);
    let key = PrivateKeyDer::from_pem_file(directory.join("client-key.pem"))?;
    let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
    let config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_client_auth_cert(certificates("client-cert.pem")?, key)?;
    Ok(Arc::new(config))
}

impl Client {
    /// Connects and opens `export`. Afterwards, each read or write of the socket waits for up to
    /// `timeout`.
    pub(crate) fn connect(
        address: SocketAddr,
        export: &str,
        tls: Option<&Arc<ClientConfig>>,
        timeout: Duration,
    ) -> Result<Self> {
        let second = Duration::from_secs(1);
        let socket = TcpStream::connect_timeout(&address, second)?;
        let control = socket.try_clone()?;
        control.set_nodelay(true)?;
        control.set_read_timeout(Some(timeout.min(5 * second)))?;
        let mut socket = TimedSocket::new(socket, timeout)?;
        // A host that lost power resets its old connections only when it hears from them.
        sockopt::set_socket_keepalive(&control, true)?;
        sockopt::set_tcp_keepidle(&control, second)?;
        sockopt::set_tcp_keepintvl(&control, second)?;

        let greeting: [u8; 18] = take(&mut socket)?;
        ensure!(
            greeting.starts_with(b"NBDMAGICIHAVEOPT"),
            "{address} doesn't speak NBD"
        );
        socket.write_all(&FIXED_NEWSTYLE_NO_ZEROES.to_be_bytes())?;
        let mut stream: Box<dyn Stream> = match tls {
            None => Box::new(socket),
            Some(config) => {
                negotiate(&mut socket, OPTION_START_TLS, &[])?;
                let session = ClientConnection::new(config.clone(), address.ip().into())?;
                Box::new(StreamOwned::new(session, socket))
            }
        };
        let name_length = u32::try_from(export.len())?.to_be_bytes();
        // It asks for the block sizes, as libnbd does. Otherwise a plain export would make every write durable.
        let go = [&name_length, export.as_bytes(), &[0, 1, 0, 3]].concat();
        let flags = negotiate(&mut stream, OPTION_GO, &go)?;
        control.set_read_timeout(Some(timeout))?;
        Ok(Self {
            stream: BufReader::new(stream),
            control: Arc::new(control),
            timeout,
            flags,
        })
    }

    /// The socket, with which another thread can end the connection.
    pub(crate) fn socket(&self) -> Weak<TcpStream> {
        Arc::downgrade(&self.control)
    }

    pub(crate) fn is_read_only(&self) -> bool {
        self.flags & FLAG_READ_ONLY != 0
    }

    pub(crate) fn can_write_zeroes(&self) -> bool {
        self.flags & FLAG_WRITE_ZEROES != 0
    }

    pub(crate) fn send(&mut self, header: &Header, data: &[u8]) -> io::Result<()> {
        let message = [
            &REQUEST_MAGIC.to_be_bytes()[..],
            &u16::from(header.fua).to_be_bytes(),
            &(header.verb as u16).to_be_bytes(),
            &header.cookie.to_be_bytes(),
            &header.offset.to_be_bytes(),
            &header.length.to_be_bytes(),
            data,
        ];
        self.stream.get_mut().write_all(&message.concat())?;
        self.stream.get_mut().flush()
    }

    /// Waits until the next reply begins to arrive. The connection stays usable if that times out.
    pub(crate) fn await_reply(&mut self, timeout: Duration) -> io::Result<()> {
        self.control.set_read_timeout(Some(timeout))?;
        let waited = self.stream.fill_buf().map(drop);
        self.control.set_read_timeout(Some(self.timeout))?;
        waited
    }

    /// Returns the next reply's cookie and error number. After a successful read, the caller must
    /// call `receive_data` next.
    pub(crate) fn receive(&mut self) -> io::Result<(u64, u32)> {
        if u32::from_be_bytes(take(&mut self.stream)?) != REPLY_MAGIC {
            return Err(io::Error::new(
                io::ErrorKind::InvalidData,
                "a reply has a bad magic",
            ));
        }
        let error = u32::from_be_bytes(take(&mut self.stream)?);
        Ok((u64::from_be_bytes(take(&mut self.stream)?), error))
    }

    pub(crate) fn receive_data(&mut self, data: &mut [u8]) -> io::Result<()> {
        self.stream.read_exact(data)
    }
}

/// Sends an option and waits for its acceptance. Returns the export's flags, if they came.
fn negotiate(stream: &mut impl Stream, option: u32, data: &[u8]) -> Result<u16> {
    let length = u32::try_from(data.len())?.to_be_bytes();
    stream.write_all(&[OPTION_MAGIC, &option.to_be_bytes(), &length, data].concat())?;
    stream.flush()?;
    let mut flags = 0;
    loop {
        let _magic_and_option: [u8; 12] = take(stream)?;
        let kind = u32::from_be_bytes(take(stream)?);
        let length = u32::from_be_bytes(take(stream)?);
        ensure!(
            length <= 1 << 16,
            "an option's reply is {length} bytes long"
        );
        let mut body = vec![0; length as usize];
        stream.read_exact(&mut body)?;
        match (kind, body.as_slice()) {
            (REPLY_ACK, _) => return Ok(flags),
            (REPLY_INFO, &[0, 0, .., high, low]) => flags = u16::from_be_bytes([high, low]),
            (REPLY_INFO, _) => {}
            _ => bail!("refused with {kind:#x}: {}", String::from_utf8_lossy(&body)),
        }
    }
}

fn take<const N: usize>(stream: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes)?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_write_that_timed_out_part_way_is_not_followed_by_another_wait() -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let socket = TcpStream::connect(listener.local_addr()?)?;
        let _never_read = listener.accept()?;
        let mut socket = TimedSocket::new(socket, Duration::from_millis(100))?;
        // This is more than the kernel's buffers hold.
        let bytes = vec![0; 256 << 20];
        assert!(socket.write(&bytes)? < bytes.len());
        assert_eq!(
            socket.write(&bytes).unwrap_err().kind(),
            io::ErrorKind::TimedOut
        );
        Ok(())
    }
}
