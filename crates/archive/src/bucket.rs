//! Sealed objects in S3 or in a directory. Every error names its object.
//!
//! `object_store` follows a listing's pages, and retries throttled or timed-out requests with a growing pause.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt};
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{Error, ObjectStore, ObjectStoreExt, PutPayload};
use tidewater_blocking::spawn_blocking;
use url::Url;

use crate::key::Key;

/// No object that this crate writes is as large. The largest is the point of a VM of many full disks of 64 TiB.
const OBJECT_BYTES_MAX: u64 = 128 << 20;

#[derive(Debug)]
pub(crate) struct Bucket {
    store: Box<dyn ObjectStore>,
    url: String,
    key: Arc<Key>,
}

/// An object that a point needs cannot be used. Other errors say nothing about the archive.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Damage {
    #[error("{0} is missing")]
    Missing(String),
    #[error("{0} has been cut or changed, or was written with another key")]
    Changed(String),
}

/// Opens `s3://BUCKET/PREFIX` or `file:///DIRECTORY`. A directory is made if it `may_be_new`.
pub(crate) fn store_at(text: &str, may_be_new: bool) -> Result<Box<dyn ObjectStore>> {
    let unknown = || format!("{text} is not s3://BUCKET/PREFIX or file:///DIRECTORY");
    let url = Url::parse(text).ok().with_context(unknown)?;
    ensure!(
        url.query().is_none() && url.fragment().is_none(),
        "{text} has a ? or a #. Write those as %3F and %23"
    );
    match url.scheme() {
        "file" => {
            let directory = url.to_file_path().ok().with_context(unknown)?;
            if may_be_new {
                std::fs::create_dir_all(&directory)
                    .with_context(|| format!("cannot make {text}"))?;
            }
            let store = LocalFileSystem::new_with_prefix(directory)
                .with_context(|| format!("cannot open {text}"))?;
            Ok(Box::new(store.with_fsync(true)))
        }
        "s3" => {
            let builder =
                AmazonS3Builder::from_env().with_bucket_name(url.host_str().with_context(unknown)?);
            // Without a key, the library would ask a cloud's metadata service for one.
            ensure!(
                builder
                    .get_config_value(&AmazonS3ConfigKey::AccessKeyId)
                    .is_some(),
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, and AWS_REGION or AWS_ENDPOINT_URL"
            );
            // Objects are sealed and requests are signed, so an endpoint without TLS learns no secret.
            let store = builder.with_allow_http(true).build()?;
            Ok(Box::new(PrefixStore::new(
                store,
                Path::from_url_path(url.path())?,
            )))
        }
        _ => bail!(unknown()),
    }
}

pub(crate) async fn is_empty(store: &dyn ObjectStore) -> Result<bool> {
    Ok(store.list(None).try_next().await?.is_none())
}

impl Bucket {
    pub(crate) fn new(store: Box<dyn ObjectStore>, url: &str, key: Key) -> Self {
        let url = url.trim().trim_end_matches('/').to_owned();
        Self {
            store,
            url,
            key: key.into(),
        }
    }

    pub(crate) fn url_of(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    /// Stores `contents` durably as `name`, and returns the object's size.
    pub(crate) async fn put(&self, name: &str, contents: Vec<u8>) -> Result<u64> {
        let (key, sealed_as) = (Arc::clone(&self.key), name.to_owned());
        let parts = spawn_blocking(move || key.seal(&sealed_as, &contents)).await?;
        let payload = PutPayload::from_iter(parts.map(Bytes::from));
        let bytes = payload.content_length() as u64;
        (self.store.put(&name.into(), payload).await)
            .with_context(|| format!("cannot write {}", self.url_of(name)))?;
        Ok(bytes)
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        Ok((self.get_if_any(name).await?).ok_or_else(|| Damage::Missing(self.url_of(name)))?)
    }

    pub(crate) async fn get_if_any(&self, name: &str) -> Result<Option<Bytes>> {
        let cannot = || format!("cannot read {}", self.url_of(name));
        let found = match self.store.get(&name.into()).await {
            Err(Error::NotFound { .. }) => return Ok(None),
            found => found.with_context(cannot)?,
        };
        let changed = || Damage::Changed(self.url_of(name));
        ensure!(found.meta.size <= OBJECT_BYTES_MAX, changed());
        let object = found.bytes().await.with_context(cannot)?;
        let (key, sealed_as) = (Arc::clone(&self.key), name.to_owned());
        let contents = spawn_blocking(move || key.open(&sealed_as, object.into())).await?;
        Ok(Some(contents.ok_or_else(changed)?.into()))
    }

    /// Yields what follows `folder/` in the name of each object under it, in any order.
    pub(crate) fn list(&self, folder: &str) -> BoxStream<'static, Result<String>> {
        let (prefix, url) = (format!("{folder}/"), self.url_of(folder));
        let names = self.store.list(Some(&folder.into())).map(move |found| {
            let name = found
                .with_context(|| format!("cannot list {url}"))?
                .location;
            Ok(name.as_ref().strip_prefix(&prefix).map(str::to_owned))
        });
        names
            .try_filter_map(|name| std::future::ready(Ok(name)))
            .boxed()
    }

    /// Deletes `name`, unless it is gone already.
    pub(crate) async fn delete(&self, name: &str) -> Result<()> {
        match self.store.delete(&name.into()).await {
            Err(Error::NotFound { .. }) => Ok(()),
            deleted => deleted.with_context(|| format!("cannot delete {}", self.url_of(name))),
        }
    }

    /// Deletes each of `names`, and counts them.
    pub(crate) async fn delete_all(
        &self,
        names: impl Stream<Item = Result<String>>,
    ) -> Result<u64> {
        let deleted = names.map_ok(async |name| self.delete(&name).await);
        (deleted.try_buffer_unordered(4 * crate::REQUESTS_IN_FLIGHT))
            .try_fold(0, |count, ()| std::future::ready(Ok(count + 1)))
            .await
    }
}
