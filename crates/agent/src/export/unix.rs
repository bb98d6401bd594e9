//! Listens on a Unix socket's path.
//!
//! Invariant: the agent vouches for a path only while the file there is the one that it has bound, and it never removes
//! a socket on which another program listens. Suppose that a hypervisor is started with `server=on` by mistake, and puts
//! its own socket at a disk's path. [`SocketFile::is_in_place`] then turns false, and [`listen_unix`] fails until that
//! hypervisor has exited. After that it replaces the dead file.

use std::os::unix::fs::{FileTypeExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fs, io};

use socket2::{Domain, SockAddr, Socket, Type};
use tokio::net::UnixListener;

/// The file of a socket that the agent has bound. No other file gets its inode while the listener is open.
#[derive(Clone, Debug)]
pub(crate) struct SocketFile {
    pub(super) path: PathBuf,
    inode: (u64, u64),
}

impl SocketFile {
    /// Whether the path still leads to this file. If that cannot be found out, nothing could be bound there either.
    pub(super) fn is_in_place(&self) -> bool {
        match inode(&self.path) {
            Ok(found) => found == self.inode,
            Err(error) => !matches!(
                error.kind(),
                io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
            ),
        }
    }

    /// Removes the file, unless another has taken its place.
    pub(super) fn remove(&self) {
        if self.is_in_place()
            && let Err(error) = fs::remove_file(&self.path)
        {
            tracing::debug!(path = %self.path.display(), %error, "cannot remove a socket");
        }
    }
}

fn inode(path: &Path) -> io::Result<(u64, u64)> {
    fs::symlink_metadata(path).map(|file| (file.dev(), file.ino()))
}

/// Binds `path`, replacing a socket file that nobody listens on. Only the agent's user and group
/// may connect.
pub(crate) fn listen_unix(path: &Path) -> io::Result<(UnixListener, SocketFile)> {
    let is_socket = fs::symlink_metadata(path).is_ok_and(|file| file.file_type().is_socket());
    if is_socket && !has_listener(path)? {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, fs::Permissions::from_mode(0o660))?;
    let (inode, path) = (inode(path)?, path.to_owned());
    Ok((listener, SocketFile { path, inode }))
}

/// Whether a program listens on the socket at `path`. One that accepts nothing must not make this wait.
fn has_listener(path: &Path) -> io::Result<bool> {
    let socket = Socket::new(Domain::UNIX, Type::STREAM.nonblocking(), None)?;
    let refusal = socket.connect(&SockAddr::unix(path)?).err();
    Ok(refusal.is_none_or(|error| error.kind() == io::ErrorKind::WouldBlock))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn another_programs_socket_is_noticed_and_is_replaced_only_once_it_is_dead() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("db.sock");
        let (_listener, file) = listen_unix(&path).unwrap();
        assert!(file.is_in_place());

        fs::remove_file(&path).unwrap();
        let stranger = Socket::new(Domain::UNIX, Type::STREAM, None).unwrap();
        stranger.bind(&SockAddr::unix(&path).unwrap()).unwrap();
        stranger.listen(1).unwrap();
        assert!(!file.is_in_place());
        file.remove();
        // It accepts nothing, so these fill its queue.
        for _ in 0..5 {
            assert_eq!(
                listen_unix(&path).unwrap_err().kind(),
                io::ErrorKind::AddrInUse
            );
        }

        drop(stranger);
        assert!(listen_unix(&path).unwrap().1.is_in_place());
    }
}
