//! Makes and opens the object that makes a prefix an archive.
//!
//! Not every store has conditional writes, so whoever makes an archive first stores a *claim*, and then lists. Of two that race, at
//! least one sees the other's claim or header, and gives way.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use tidewater_api::ArchiveId;

use crate::Archive;
use crate::bucket::{self, Bucket};
use crate::key::Key;
use crate::store::Store;

/// The newest format that this build reads, and the one that it writes.
const FORMAT: u32 = 1;
const HEADER: &str = "archive";
const CLAIMS: &str = "claims/";

#[derive(Serialize, Deserialize)]
struct Header {
    format: u32,
    id: ArchiveId,
}

impl Archive {
    /// Makes an archive at `url`, and a key in `key_file` if that is missing. An archive that the key opens is left as it is.
    pub async fn init(url: &str, key_file: &Path) -> Result<Self> {
        let store = Store::at(url, true)?;
        if !bucket::exists(&store, HEADER).await? {
            let found = bucket::first_names(&store).await?;
            if let Some(name) = found.iter().find(|it| !it.starts_with(CLAIMS)) {
                bail!("{url} is not empty, and is no archive. It has {name}");
            }
            let bucket = Bucket::new(store, url, Key::read_or_make(key_file)?);
            make(&bucket, found.first()).await?;
        }
        (Self::open(url, key_file).await).with_context(|| format!("{url} is an archive already"))
    }

    /// Opens the archive at `url`.
    pub async fn open(url: &str, key_file: &Path) -> Result<Self> {
        let bucket = Bucket::new(Store::at(url, false)?, url, Key::read(key_file)?);
        let Some(header) = bucket.get_if_any(HEADER).await? else {
            bail!(
                "{} is missing. If this is a new archive, make it with `tidewater archive init`",
                bucket.url_of(HEADER)
            );
        };
        let Header { format, id } = serde_json::from_slice(&header)?;
        ensure!(
            format <= FORMAT,
            "{url} has format {format}, which needs a later release"
        );
        Ok(Self::new(bucket, id))
    }
}

/// Stores the header, unless another has. An `earlier` claim that this key opens is taken up, since both then write the same.
async fn make(bucket: &Bucket, earlier: Option<&String>) -> Result<()> {
    let in_the_way = |name: &str| {
        format!(
            "another `archive init` has begun there. If that has died, delete {}",
            bucket.url_of(name)
        )
    };
    let (claim, header) = match earlier {
        Some(claim) => {
            let header = bucket.get(claim).await.with_context(|| in_the_way(claim))?;
            (claim.clone(), header.to_vec())
        }
        None => {
            let (format, id) = (FORMAT, ArchiveId(fastrand::u32(..)));
            let claim = format!("{CLAIMS}{id}");
            let header = serde_json::to_vec(&Header { format, id })?;
            bucket.put(&claim, header.clone()).await?;
            (claim, header)
        }
    };
    let found = bucket::first_names(bucket.store()).await?;
    let rival = found.iter().find(|it| **it != claim);
    if rival.is_none() {
        ensure!(
            !found.is_empty(),
            "the store does not list what has just been written"
        );
        bucket.put(HEADER, header).await?;
    }
    // A key that may not delete leaves it, and nothing looks at it once there is a header.
    _ = bucket.delete(&claim).await;
    match rival.filter(|it| it.starts_with(CLAIMS)) {
        Some(rival) => bail!(in_the_way(rival)),
        None => Ok(()),
    }
}
