//! A store in memory whose requests take random times, and may fail before or after they have had their effect.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use futures_util::stream::BoxStream;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

#[derive(Clone, Debug, Default)]
pub(super) struct FaultyStore(Arc<State>);

#[derive(Debug, Default)]
struct State {
    objects: InMemory,
    fails: AtomicBool,
    lies: AtomicBool,
}

fn failure(why: &str) -> Error {
    Error::Generic {
        store: "memory",
        source: why.into(),
    }
}

impl FaultyStore {
    /// A store that `lies` now and then leaves all of one run's markers out of a listing.
    pub(super) fn set_faults(&self, fails: bool, lies: bool) {
        self.0.fails.store(fails, Relaxed);
        self.0.lies.store(lies, Relaxed);
    }

    pub(super) async fn names(&self) -> Vec<String> {
        let names = self
            .0
            .objects
            .list(None)
            .map_ok(|it| it.location.to_string());
        names.try_collect().await.unwrap()
    }

    /// Deletes an object, and returns what puts it back.
    pub(super) async fn lose(&self, name: &str) -> impl Future<Output = ()> {
        let (objects, path) = (&self.0.objects, Path::from(name));
        let bytes = objects.get(&path).await.unwrap().bytes().await.unwrap();
        objects.delete(&path).await.unwrap();
        async move { drop(objects.put(&path, bytes.into()).await.unwrap()) }
    }

    /// One way of a request's journey.
    async fn travel(&self) -> Result<()> {
        if self.0.fails.load(Relaxed) {
            let millis = if fastrand::u8(..40) == 0 { 30_000 } else { 300 };
            tokio::time::sleep(Duration::from_millis(fastrand::u64(..millis))).await;
            if fastrand::u8(..120) == 0 {
                return Err(failure("the request was lost"));
            }
        }
        Ok(())
    }

    async fn request<T>(&self, effect: impl Future<Output = Result<T>>) -> Result<T> {
        self.travel().await?;
        let answer = effect.await;
        self.travel().await.and(answer)
    }
}

impl fmt::Display for FaultyStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("memory")
    }
}

#[async_trait::async_trait]
impl ObjectStore for FaultyStore {
    async fn put_opts(
        &self,
        path: &Path,
        payload: PutPayload,
        options: PutOptions,
    ) -> Result<PutResult> {
        match self.0.fails.load(Relaxed) && fastrand::u8(..30) == 0 {
            true => Err(failure("the store is full")),
            false => {
                self.request(self.0.objects.put_opts(path, payload, options))
                    .await
            }
        }
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        self.request(self.0.objects.get_opts(path, options)).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let delete = move |path: Path| {
            let this = this.clone();
            async move {
                this.request(this.0.objects.delete(&path))
                    .await
                    .map(|()| path)
            }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, prefix) = (self.clone(), prefix.cloned());
        let listed = async move {
            let list = async { this.0.objects.list(prefix.as_ref()).try_collect().await };
            let mut found: Vec<ObjectMeta> = this.request(list).await?;
            if this.0.lies.load(Relaxed) && fastrand::u8(..4) == 0 {
                let run_of =
                    |it: &ObjectMeta| it.location.as_ref().split('.').next().map(str::to_owned);
                let hidden = fastrand::choice(&found).and_then(run_of);
                found.retain(|it| run_of(it) != hidden);
            }
            Result::<_>::Ok(stream::iter(found).map(Ok))
        };
        stream::once(listed).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("an archive has no large objects")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("an archive lists no folders")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("an archive copies nothing")
    }
}
