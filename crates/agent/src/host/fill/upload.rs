//! Fills a new disk with what a client writes to its NBD export `upload/DISK/ID`.
//!
//! The image holds the writes of one connection, and is finished only by a flush that follows exactly the announced bytes.
//! For example, a client is cut off halfway and connects again. Its first write begins an empty image, and whatever still
//! arrives on the old connection is refused.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tidewater_api::Filling;
use tidewater_device::{BlockDevice, Error, Reply, Request};
use tidewater_ownership::DiskRecord;
use tidewater_volume::NewImage;
use tokio::sync::{mpsc, oneshot};

use super::{FillError, Filler};
use crate::host::copy_store::StoreError;
use crate::host::disk::{Disk, Stored};

/// How many requests wait for the image, and are written together. The NBD server bounds their bytes.
const REQUESTS_MAX: usize = 256;

/// Leads to the task that fills the disk.
pub(crate) type UploadInbox = mpsc::Sender<Sent>;

/// A request, with the number of its connection. A later connection has a higher one.
#[derive(Debug)]
pub(crate) struct Sent {
    connection: u64,
    request: Request,
    reply: oneshot::Sender<Result<Reply, Error>>,
}

/// One connection to the export.
#[derive(Debug)]
pub(crate) struct UploadDevice {
    inbox: UploadInbox,
    connection: u64,
    size_bytes: u64,
}

impl BlockDevice for UploadDevice {
    fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    fn is_read_only(&self) -> bool {
        false
    }

    async fn execute(&self, request: Request) -> Result<Reply, Error> {
        let ended = || Error::Io("the upload has ended".into());
        let (connection, (reply, replied)) = (self.connection, oneshot::channel());
        (self
            .inbox
            .send(Sent {
                connection,
                request,
                reply,
            })
            .await)
            .map_err(|_| ended())?;
        tokio::select! {
            biased;
            replied = replied => replied.map_err(|_| ended())?,
            () = self.inbox.closed() => Err(ended()),
        }
    }
}

impl Disk {
    /// Opens a connection to the disk's upload, if it is waiting for one.
    pub(crate) fn open_upload(&self, record: &DiskRecord) -> Option<UploadDevice> {
        static CONNECTIONS: AtomicU64 = AtomicU64::new(1);
        Some(UploadDevice {
            inbox: self.upload.lock().clone().filter(|it| !it.is_closed())?,
            connection: CONNECTIONS.fetch_add(1, Ordering::Relaxed),
            size_bytes: record.size_bytes,
        })
    }

    /// Makes the disk's first copy from an upload of `data_bytes`.
    pub(in crate::host) async fn receive_upload(
        &self,
        record: Arc<DiskRecord>,
        data_bytes: u64,
    ) -> Result<Stored, StoreError> {
        let drive =
            (self.context.drives).choose(record.owner.copy, record.size_bytes, data_bytes, None)?;
        let (inbox, requests) = mpsc::channel(REQUESTS_MAX);
        *self.upload.lock() = Some(inbox);
        let receive = async move |filler: &Filler| Ok(filler.receive(requests, data_bytes).await?);
        self.fill(record, drive, receive).await
    }
}

impl Filler {
    async fn receive(
        &self,
        mut requests: mpsc::Receiver<Sent>,
        data_bytes: u64,
    ) -> Result<(), FillError> {
        let (mut connection, mut left, mut batch) = (0, data_bytes, Vec::new());
        let mut image = self.begin_upload(data_bytes).await?;
        while requests.recv_many(&mut batch, REQUESTS_MAX).await > 0 {
            let newest = batch
                .iter()
                .fold(connection, |newest, it| newest.max(it.connection));
            if std::mem::replace(&mut connection, newest) != newest && left < data_bytes {
                (image, left) = (self.begin_upload(data_bytes).await?, data_bytes);
            }
            let (mut pieces, mut replies, mut is_finished) =
                (Vec::<(u64, Bytes)>::new(), Vec::new(), false);
            for sent in batch.drain(..) {
                match sent.request {
                    Request::Write { offset, data, .. }
                        if sent.connection == connection && data.len() as u64 <= left =>
                    {
                        left -= data.len() as u64;
                        pieces.push((offset, data));
                    }
                    Request::Flush if sent.connection == connection && left == 0 => {
                        is_finished = true
                    }
                    _ => {
                        let why = "an upload takes its announced bytes on its latest connection, and then a flush";
                        _ = sent.reply.send(Err(Error::Io(why.into())));
                        continue;
                    }
                }
                replies.push(sent.reply);
            }
            let mut done = self.write(&image, pieces).await;
            if is_finished && done.is_ok() {
                let is_thick = self.record.provisioning.is_thick();
                done =
                    (self.end_image(Arc::clone(&image), is_thick).await).map_err(FillError::from);
            }
            for reply in replies {
                _ = reply.send(
                    done.as_ref()
                        .map(|()| Reply::Done)
                        .map_err(|why| Error::Io(why.to_string())),
                );
            }
            if is_finished || done.is_err() {
                return done;
            }
        }
        Err(FillError::Deleted)
    }

    async fn begin_upload(&self, data_bytes: u64) -> Result<Arc<NewImage>, FillError> {
        self.update_progress(|it| {
            *it = Filling {
                bytes_remaining: data_bytes,
                ..Filling::default()
            }
        });
        Ok(self.begin_image(self.record.size_bytes).await?)
    }
}
