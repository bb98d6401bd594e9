//! Lets other programs reach a Unix socket as this process, since an attachment serves only one.

use std::net::Shutdown;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::thread::{self, JoinHandle};
use std::{fs, io};

use anyhow::Result;

/// Listens on `path`, and connects to `target` for each client. The returned thread never ends.
pub fn relay_socket(path: &Path, target: &Path) -> Result<JoinHandle<()>> {
    // The path must not exist before it accepts clients.
    let draft = path.with_added_extension("new");
    let listener = UnixListener::bind(&draft)?;
    fs::rename(draft, path)?;
    let target = target.to_owned();
    Ok(thread::spawn(move || {
        for client in listener.incoming().flatten() {
            // A client sees its connection close if there is no server.
            let _unreachable = UnixStream::connect(&target).and_then(|server| {
                carry(client.try_clone()?, server.try_clone()?);
                carry(server, client);
                Ok(())
            });
        }
    }))
}

fn carry(mut from: UnixStream, mut to: UnixStream) {
    thread::spawn(move || {
        let _ended = io::copy(&mut from, &mut to);
        to.shutdown(Shutdown::Both)
    });
}
