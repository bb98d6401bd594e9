//! Fills a new disk from one instant of another disk, which is its *template*.
//!
//! The template's owner holds that instant, on this host or on another. If it is lost, because that owner
//! has crashed or handed the disk over, the copy starts again from a new one. An image never mixes two.

use std::cell::Cell;
use std::fmt::Display;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tidewater_device::{BlockDevice, Extent, Reply, Request, SECTOR_BYTES, is_disk_size};
use tidewater_nbd::Client;
use tidewater_ownership::{DiskId, DiskName, DiskRecord};
use tidewater_volume::{BLOCK_BYTES, ByteRange, NewImage, crash, unblock};
use tokio::time::timeout;

use super::transfer::Source;
use super::{FillError, Filler};
use crate::context::{Backoff, Context};
use crate::copy::FrozenTemplate;
use crate::host::copy_store::StoreError;
use crate::host::disk::{Disk, Finder, Stored};
use crate::peer::handshake::{PeerHello, PeerRequest, PeerResponse, dial};

/// For how long a template may be out of reach. It allows for a restart of its agent, but an operator
/// is waiting. The constants here are judgements.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How many instants are tried. A template whose host has no room to keep one would lose them all.
const INSTANTS_MAX: u32 = 5;
/// How long another host has to reply. It delays each of the reads under way by up to 4 s for its link.
const REPLY_TIMEOUT: Duration = Duration::from_secs(40);
const RETRY_MAX: Duration = Duration::from_secs(1);

/// The disk to be copied, and the means to reach it.
struct Template {
    disk: DiskId,
    name: DiskName,
    context: Arc<Context>,
    find: Finder,
}

/// One instant of a template.
enum Frozen {
    Local {
        frozen: FrozenTemplate,
        /// It is cleared when the file system has refused to share.
        can_share: Cell<bool>,
    },
    Remote {
        client: Client,
        size_bytes: u64,
    },
}

impl Disk {
    /// Makes the disk's first copy from the template `disk`, whose name is `name`.
    pub(in crate::host) async fn copy_template(
        &self,
        record: Arc<DiskRecord>,
        disk: DiskId,
        name: DiskName,
        find: &Finder,
    ) -> Result<Stored, StoreError> {
        let located = self.context.locate(disk, &name).await.ok();
        // Blocks can be shared only within one file system.
        let local = located.and_then(|template| find.copy(template.record.owner.copy));
        let beside = local.as_ref().map(|copy| (&copy.drive, 0));
        let drive = self
            .context
            .drives
            .choose(record.owner.copy, record.size_bytes, 0, beside)?;
        let template = Template {
            disk,
            name,
            context: Arc::clone(&self.context),
            find: find.clone(),
        };
        let copy = async move |filler: &Filler| Ok(template.copy_with_retries(filler).await?);
        self.fill(record, drive, copy).await
    }
}

fn unreadable(why: impl Display) -> FillError {
    FillError::Source(why.to_string())
}

impl Template {
    async fn copy_with_retries(&self, filler: &Filler) -> Result<(), FillError> {
        let name = &self.name;
        let mut backoff = Backoff::up_to(RETRY_MAX);
        let (mut reached_at, mut instants) = (Instant::now(), 0);
        loop {
            let copied = match self.freeze(&filler.record).await {
                Ok(frozen) => {
                    let copied = filler.transfer(&frozen).await;
                    (reached_at, instants) = (Instant::now(), instants + 1);
                    copied
                }
                Err(error) => Err(error),
            };
            let why = match copied {
                Err(FillError::Source(why)) => format!("cannot read {name}: {why}"),
                ended => return ended,
            };
            if instants == INSTANTS_MAX || reached_at.elapsed() > UNREACHABLE_TIMEOUT {
                return Err(FillError::Source(why));
            }
            tracing::debug!(why, "the copy of a template will start again");
            filler.update_progress(|progress| progress.error = Some(why));
            backoff.pause().await;
        }
    }

    async fn locate(&self) -> Result<Arc<DiskRecord>, FillError> {
        match self.context.locate(self.disk, &self.name).await {
            Ok(located) => Ok(located.record),
            Err(error) if !error.is_not_found() => Err(unreadable(error)),
            _ => Err(FillError::TemplateDeleted(self.name.clone())),
        }
    }

    /// Has the template's present owner take an instant, for the disk of `new`.
    async fn freeze(&self, new: &DiskRecord) -> Result<Frozen, FillError> {
        let template = self.locate().await?;
        let owner = &template.owner;
        if owner.host == *self.context.name() {
            let copy = self
                .find
                .copy(owner.copy)
                .ok_or_else(|| unreadable("its copy is not open"))?;
            return Ok(Frozen::Local {
                frozen: FrozenTemplate::take(copy, new).await.map_err(unreadable)?,
                // A thick template must keep its blocks to itself.
                can_share: (!template.provisioning.is_thick()).into(),
            });
        }
        let hello = PeerHello {
            disk: self.disk,
            copy: owner.copy,
            request: PeerRequest::Template(new.name.clone()),
        };
        match dial(&self.context, owner, &hello)
            .await
            .map_err(unreadable)?
        {
            (connection, PeerResponse::Template { size_bytes }) if is_disk_size(size_bytes) => {
                let client = Client::over(connection);
                Ok(Frozen::Remote { client, size_bytes })
            }
            _ => Err(unreadable("its owner's response does not fit the request")),
        }
    }
}

impl Frozen {
    async fn execute(&self, request: Request) -> Result<Reply, FillError> {
        match self {
            Self::Local { frozen, .. } => frozen.execute(request).await.map_err(unreadable),
            Self::Remote { client, .. } => {
                let reply = timeout(REPLY_TIMEOUT, client.execute(request)).await;
                let reply = reply.map_err(|_elapsed| unreadable("its owner has gone silent"))?;
                reply.map_err(unreadable)
            }
        }
    }
}

impl Source for Frozen {
    fn size_bytes(&self) -> u64 {
        match self {
            Self::Local { frozen, .. } => frozen.frozen_view.size_bytes(),
            Self::Remote { size_bytes, .. } => *size_bytes,
        }
    }

    async fn extents(&self, bytes: ByteRange) -> Result<Vec<Extent>, FillError> {
        let (offset, length) = (bytes.start, bytes.end - bytes.start);
        match self.execute(Request::Extents { offset, length }).await? {
            Reply::Extents(extents) if extents.iter().all(is_whole_sectors) => Ok(extents),
            _ => Err(unreadable("its owner's reply does not fit the request")),
        }
    }

    async fn read(&self, bytes: ByteRange) -> Result<Bytes, FillError> {
        let offset = bytes.start;
        let length = u32::try_from(bytes.end - offset).expect("a piece is small");
        match self.execute(Request::Read { offset, length }).await? {
            Reply::Data(data) => Ok(data),
            _ => Err(unreadable("its owner's reply does not fit the request")),
        }
    }

    async fn share(&self, bytes: ByteRange, image: &Arc<NewImage>) -> Result<bool, FillError> {
        let Self::Local { frozen, can_share } = self else {
            return Ok(false);
        };
        let is_aligned = (bytes.start | bytes.end).is_multiple_of(BLOCK_BYTES);
        if !can_share.get() || !is_aligned {
            return Ok(false);
        }
        let (image, frozen_view) = (Arc::clone(image), Arc::clone(&frozen.frozen_view));
        // A failure that is not about sharing comes up again when the bytes are copied.
        let share = move || match image.share(&frozen_view, bytes.clone()) {
            Ok(()) => {
                crash::point("while-filling");
                Ok(true)
            }
            Err(error) => {
                tracing::debug!(%error, "cannot share a template's blocks, so they are copied");
                image.erase(bytes).map(|()| false)
            }
        };
        can_share.set(unblock(share).await?);
        Ok(can_share.get())
    }
}

fn is_whole_sectors(extent: &Extent) -> bool {
    extent.length.is_multiple_of(SECTOR_BYTES)
}
