//! Sealed objects in S3 or in a directory. Every error names its object.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt, TryStreamExt};
use object_store::{Error, ObjectStoreExt, PutPayload};
use tidewater_blocking::spawn_blocking;

use crate::key::Key;
use crate::store::Store;
use crate::store::window::Window;

/// No object that this crate writes is as large. The largest is the point of a VM of many full disks of 64 TiB.
pub(crate) const OBJECT_BYTES_MAX: u64 = 128 << 20;

#[derive(Debug)]
pub(crate) struct Bucket {
    store: Store,
    window: Window,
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
    #[error("{0} was written to another archive")]
    Foreign(String),
}

pub(crate) async fn exists(store: &Store, name: &str) -> Result<bool> {
    match store.objects.get(&name.into()).await {
        Err(Error::NotFound { .. }) => Ok(false),
        found => Ok(found.map(|_| true)?),
    }
}

/// Returns the names of a few objects. A console's folders are empty objects, and are passed over.
pub(crate) async fn first_names(store: &Store) -> Result<Vec<String>> {
    let found = (store.objects.list(None)).try_filter(|it| std::future::ready(it.size > 0));
    Ok((found
        .map_ok(|it| it.location.to_string())
        .take(3)
        .try_collect())
    .await?)
}

impl Bucket {
    pub(crate) fn new(store: Store, url: &str, key: Key) -> Self {
        let url = url.trim().trim_end_matches('/').to_owned();
        Self {
            store,
            window: Window::default(),
            url,
            key: key.into(),
        }
    }

    pub(crate) fn store(&self) -> &Store {
        &self.store
    }

    pub(crate) fn url_of(&self, name: &str) -> String {
        format!("{}/{name}", self.url)
    }

    /// Stores `contents` durably as `name`, and returns the object's size.
    pub(crate) async fn put(&self, name: &str, contents: Vec<u8>) -> Result<u64> {
        let (key, sealed_as) = (Arc::clone(&self.key), name.to_owned());
        let parts = spawn_blocking(move || key.seal(&sealed_as, &contents)).await?;
        let payload = PutPayload::from_iter(parts.map(Bytes::from));
        let (bytes, path) = (payload.content_length(), name.into());
        let cannot = || format!("cannot write {}", self.url_of(name));
        let write = self.store.objects.put(&path, payload);
        self.window.pass(bytes, write).await.with_context(cannot)?;
        if let Some(owner) = self.store.owner.clone() {
            let given = spawn_blocking(move || owner.give(path.as_ref()));
            given.await?.with_context(cannot)?;
        }
        Ok(bytes as u64)
    }

    pub(crate) async fn get(&self, name: &str) -> Result<Bytes> {
        Ok((self.get_if_any(name).await?).ok_or_else(|| Damage::Missing(self.url_of(name)))?)
    }

    pub(crate) async fn get_if_any(&self, name: &str) -> Result<Option<Bytes>> {
        let cannot = || format!("cannot read {}", self.url_of(name));
        let found = match self.store.objects.get(&name.into()).await {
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
        let names = self
            .store
            .objects
            .list(Some(&folder.into()))
            .map(move |found| {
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
        match self.store.objects.delete(&name.into()).await {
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
