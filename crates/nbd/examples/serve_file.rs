//! Serves one raw image, through the page cache and with no TLS, to measure this crate alone.
//!
//!     cargo run --release -p tidewater-nbd --example serve_file -- IMAGE 127.0.0.1:10809

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::fs::{FallocateFlags, fallocate};
use tidewater_device::{BlockDevice, Error, Extent, Reply, Request};
use tidewater_nbd::{Exports, Peer, Refusal, serve};
use tidewater_transport::Security;
use tokio::net::TcpListener;

#[derive(Clone)]
struct Image {
    file: Arc<File>,
    size_bytes: u64,
}

impl BlockDevice for Image {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn is_read_only(&self) -> bool {
        false
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let must_sync = match request {
            Request::Read { offset, length } => {
                let mut data = vec![0; length as usize];
                self.file.read_exact_at(&mut data, offset)?;
                return Ok(Reply::Data(data.into()));
            }
            Request::Extents { length, .. } => {
                return Ok(Reply::Extents(vec![Extent {
                    length,
                    hole: false,
                }]));
            }
            Request::Write { offset, data, fua } => {
                self.file.write_all_at(&data, offset)?;
                fua
            }
            Request::Zero {
                offset,
                length,
                fua,
            } => {
                let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
                fallocate(&self.file, punch, offset, length).map_err(io::Error::from)?;
                fua
            }
            Request::Flush => true,
        };
        if must_sync {
            self.file.sync_data()?;
        }
        Ok(Reply::Done)
    }
}

impl Exports for Image {
    type Device = Self;

    fn list(&self, _peer: &Peer) -> Vec<String> {
        vec![String::new()]
    }

    async fn open(&self, _name: &str, _peer: &Peer) -> Result<Self, Refusal> {
        Ok(self.clone())
    }
}

#[tokio::main]
async fn main() -> io::Result<()> {
    let [_, path, address] = &Vec::from_iter(std::env::args())[..] else {
        return Err(io::Error::other("usage: serve_file IMAGE IP:PORT"));
    };
    let file = File::options().read(true).write(true).open(path)?;
    let image = Image {
        size_bytes: file.metadata()?.len(),
        file: Arc::new(file),
    };
    serve(
        TcpListener::bind(address).await?,
        Security::insecure(),
        Arc::new(image),
    )
    .await;
    Ok(())
}
