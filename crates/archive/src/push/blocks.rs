//! Reads what has changed in one disk's export, and stores it as chunks and maps.

use std::collections::{BTreeMap, HashSet};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, TryStreamExt, stream};
use tidewater_api::BackupDisk;
use tidewater_blocking::spawn_blocking;
use tidewater_device::{Reply, Request};
use tidewater_ownership::{BackupName, DiskName};
use tidewater_transport::Security;

use super::ExportFailed;
use super::connection::Connection;
use crate::bucket::Damage;
use crate::map::{Chunk, Map, Piece, REGION_BYTES, Span, overlapping};
use crate::point::Region;
use crate::silence::Silence;
use crate::turn::Turn;
use crate::{Archive, CHUNKS_IN_FLIGHT, Progress, REQUESTS_IN_FLIGHT};

/// The most that a chunk holds. S3 charges for each request, and a larger one would be kept longer for a small remainder.
const CHUNK_BYTES: u32 = 4 << 20;
const READ_BYTES: u32 = 1 << 20;
/// Zeroes are left out in units of this size. Smaller ones would lengthen the maps for little.
const ZEROES_BYTES: usize = 64 << 10;

/// The connections to one export.
pub(super) struct Source {
    disk: DiskName,
    size_bytes: u64,
    data: Connection,
    /// Its holes are what has not changed since the base.
    changes: Option<Connection>,
    silence: Silence,
}

impl Source {
    pub(super) async fn open(
        export: &BackupDisk,
        since: Option<&BackupName>,
        security: &Security,
    ) -> Result<Self> {
        let data = Connection::new(&export.uri, None, security);
        let silence = Silence::default();
        Ok(Self {
            disk: export.disk.clone(),
            size_bytes: silence.bound(data.client(None)).await??.size_bytes(),
            silence,
            data,
            changes: since.map(|since| Connection::new(&export.uri, Some(since), security)),
        })
    }

    pub(super) fn size_bytes(&self) -> u64 {
        self.size_bytes
    }

    async fn execute(&self, connection: &Connection, request: Request) -> Result<Reply> {
        (connection.execute(request, &self.silence).await)
            .with_context(|| ExportFailed(self.disk.clone()))
    }

    /// The parts of the region at `start` that `connection` does not call holes, in order.
    async fn spans(&self, connection: &Connection, start: u64) -> Result<Vec<Span>> {
        let end = u32::try_from(REGION_BYTES.min(self.size_bytes() - start))?;
        let (mut spans, mut at) = (Vec::new(), 0);
        while at < end {
            let request = Request::Extents {
                offset: start + u64::from(at),
                length: (end - at).into(),
            };
            let Reply::Extents(extents) = self.execute(connection, request).await? else {
                bail!("the export has described no extents");
            };
            for extent in extents {
                let span = at..at + u32::try_from(extent.length)?;
                at = span.end;
                spans.extend((!extent.hole).then_some(span));
            }
        }
        Ok(spans)
    }

    async fn read(&self, start: u64, span: Span) -> Result<(u32, Bytes)> {
        let request = Request::Read {
            offset: start + u64::from(span.start),
            length: span.end - span.start,
        };
        match self.execute(&self.data, request).await? {
            Reply::Data(data) => Ok((span.start, data)),
            _ => bail!("the export has answered a read with no data"),
        }
    }
}

/// Stores the data of one run.
pub(super) struct Copier<'a> {
    pub(super) archive: &'a Archive,
    pub(super) turn: &'a Turn<'a>,
    pub(super) progress: &'a Progress,
    /// The maps and chunks that the store lists. A point must not build on any other.
    pub(super) stored: HashSet<String>,
    /// How many objects of the base were missing or damaged.
    pub(super) lost: AtomicU64,
    /// Numbers the run's objects.
    pub(super) objects: AtomicU64,
    pub(super) bytes_read: AtomicU64,
    pub(super) bytes_sent: AtomicU64,
}

impl Copier<'_> {
    /// Returns the regions of `source`. Those of its `base` are taken over where nothing has changed.
    pub(super) async fn store(
        &self,
        source: &Source,
        base: Option<&BTreeMap<u64, Region>>,
    ) -> Result<BTreeMap<u64, Region>> {
        let store = async |number: u64| {
            let earlier = base.and_then(|it| it.get(&number));
            let region = self
                .store_region(source, number * REGION_BYTES, earlier)
                .await?;
            Ok(region.map(|it| (number, it)))
        };
        (stream::iter(0..source.size_bytes().div_ceil(REGION_BYTES)).map(store))
            .buffer_unordered(REQUESTS_IN_FLIGHT)
            .try_filter_map(|region| std::future::ready(Ok(region)))
            .try_collect()
            .await
    }

    async fn store_region(
        &self,
        source: &Source,
        start: u64,
        earlier: Option<&Region>,
    ) -> Result<Option<Region>> {
        let mut changes = source.changes.as_ref();
        let mut map = Map::default();
        if let Some(earlier) = earlier {
            match Map::read(&self.archive.bucket, self.turn.series, &earlier.map).await {
                Err(error) if error.is::<Damage>() => {
                    self.lost.fetch_add(1, Relaxed);
                    changes = None;
                }
                read => map = read?,
            }
        }
        let changed = source.spans(changes.unwrap_or(&source.data), start).await?;
        let is_lost = |chunk: &Chunk| !self.stored.contains(&chunk.name);
        let lost = map.chunks.iter().filter(|it| is_lost(it)).count();
        self.lost.fetch_add(lost as u64, Relaxed);
        if changes.is_some() && changed.is_empty() && lost == 0 {
            return Ok(earlier.cloned());
        }
        let mut wanted = map.forget(changed, is_lost);
        if changes.is_some() {
            let allocated = source.spans(&source.data, start).await?;
            wanted = wanted
                .iter()
                .flat_map(|it| overlapping(&allocated, it))
                .collect();
        }
        let mut chunks = (stream::iter(in_chunks(wanted))
            .map(|spans| self.store_chunk(source, start, spans)))
        .buffer_unordered(CHUNKS_IN_FLIGHT);
        while let Some(chunk) = chunks.try_next().await? {
            map.chunks.extend(chunk);
        }
        if map.chunks.is_empty() {
            return Ok(None);
        }
        let name = self.put("map", postcard::to_stdvec(&map)?).await?;
        Ok(Some(Region {
            map: name,
            data_bytes: map.data_bytes(),
        }))
    }

    /// Returns `None` if the `spans` are all zeroes.
    async fn store_chunk(
        &self,
        source: &Source,
        start: u64,
        spans: Vec<Span>,
    ) -> Result<Option<Chunk>> {
        let _room = self.archive.chunks.acquire().await?;
        let read = try_join_all(spans.into_iter().map(|span| source.read(start, span))).await?;
        let bytes_read = read.iter().map(|(_, data)| data.len() as u64).sum();
        self.bytes_read.fetch_add(bytes_read, Relaxed);
        let (contents, pieces) = spawn_blocking(move || without_zeroes(&read)).await?;
        let bytes = contents.len().try_into()?;
        let chunk = match pieces.is_empty() {
            true => None,
            false => Some(Chunk {
                name: self.put("chunk", contents).await?,
                bytes,
                pieces,
            }),
        };
        self.progress.advance(bytes_read);
        Ok(chunk)
    }

    async fn put(&self, kind: &str, contents: Vec<u8>) -> Result<String> {
        let name = format!(
            "{}/{}.{kind}",
            self.turn.run,
            self.objects.fetch_add(1, Relaxed)
        );
        let bytes = self
            .archive
            .bucket
            .put(&self.turn.series.data(&name), contents)
            .await?;
        self.bytes_sent.fetch_add(bytes, Relaxed);
        Ok(name)
    }
}

/// Cuts `spans` into reads, and groups those by chunk.
fn in_chunks(spans: Vec<Span>) -> Vec<Vec<Span>> {
    let (mut chunks, mut room) = (Vec::<Vec<Span>>::new(), 0);
    for Span { mut start, end } in spans {
        while start < end {
            if room == 0 {
                chunks.push(Vec::new());
                room = CHUNK_BYTES;
            }
            let length = (end - start).min(READ_BYTES).min(room);
            chunks
                .last_mut()
                .expect("one has been begun")
                .push(start..start + length);
            (start, room) = (start + length, room - length);
        }
    }
    chunks
}

/// Joins what was `read` at each offset into a chunk's contents.
fn without_zeroes(read: &[(u32, Bytes)]) -> (Vec<u8>, Vec<Piece>) {
    static ZEROES: [u8; ZEROES_BYTES] = [0; ZEROES_BYTES];
    let narrow = |bytes: usize| u32::try_from(bytes).expect("a chunk is small");
    let mut contents = Vec::with_capacity(read.iter().map(|(_, data)| data.len()).sum());
    let mut pieces = Vec::<Piece>::new();
    for (offset, data) in read {
        for (start, part) in (*offset..)
            .step_by(ZEROES_BYTES)
            .zip(data.chunks(ZEROES_BYTES))
        {
            if ZEROES.starts_with(part) {
                continue;
            }
            let span = start..start + narrow(part.len());
            match pieces.last_mut() {
                Some(last) if last.span.end == start => last.span.end = span.end,
                _ => pieces.push(Piece {
                    span,
                    offset: narrow(contents.len()),
                }),
            }
            contents.extend_from_slice(part);
        }
    }
    (contents, pieces)
}
