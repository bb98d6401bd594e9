//! Creates a tracker, either afresh or from the logs that an earlier run left.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use tokio::sync::Notify;

use super::admission::Admission;
use super::logging::{first_log_bytes, form_for};
use super::pipeline::Pipeline;
use super::{Index, Tracker, remove_files};
use crate::image::{Image, WriteDepth};
use crate::legacy::old_logs;
use crate::log::{Form, Log, Start};
use crate::provenance::FileHistory;
use crate::state::{Cache, LOG_FILE, STATE_FILE, StateFile};
use crate::storage::{Directory, is_corrupt, is_media_error, is_out_of_space};
use crate::tracking::backlog::{AppliedBatch, Backlog};
use crate::tracking::backpressure::Backpressure;
use crate::tracking::change_index::ChangeIndex;
use crate::tracking::peer_tracker::PeerTracker;
use crate::tracking::recovery::{Recovered, recover};
use crate::tracking::write_buffer::WriteBuffer;

/// A copy whose change index is damaged cannot know its sequence number. It adds this to the stored
/// one, which takes it well past any number that it can have reached.
const SEQUENCE_JUMP: u64 = 1 << 32;

impl Tracker {
    /// Starts tracking, with no peers yet. The log gets `wanted_log_bytes` if it may.
    pub(crate) fn create(
        directory: &Arc<dyn Directory>,
        state: &Arc<StateFile>,
        image: &Arc<Image>,
        backpressure: &Arc<Backpressure>,
        wanted_log_bytes: u64,
    ) -> io::Result<Arc<Self>> {
        let fresh = Recovered {
            sequence: state.get().sequence,
            peer_trackers: Default::default(),
            interrupted: Default::default(),
            index: None,
        };
        Self::start(
            directory,
            state,
            image,
            backpressure,
            wanted_log_bytes,
            fresh,
        )
    }

    /// Recovers the tracker of a copy that had one when it stopped. Returns `None` if it had none,
    /// or if tracking cannot go on, in which case the peers will be compared by hash.
    pub(crate) fn recover(
        directory: &Arc<dyn Directory>,
        state: &Arc<StateFile>,
        image: &Arc<Image>,
        backpressure: &Arc<Backpressure>,
        files: FileHistory,
    ) -> io::Result<Option<Arc<Self>>> {
        let Some(salt) = state.get().intents else {
            // A crash just as tracking stopped leaves its files, which would otherwise keep their space until it next starts.
            if files != FileHistory::Replaced && directory.metadata(Path::new(LOG_FILE)).is_some() {
                remove_files(&**directory);
            }
            return Ok(None);
        };
        match recover(&**directory, image, state, salt, files) {
            Ok(recovered) => {
                state.update(|state| state.sequence = recovered.sequence)?;
                match Self::start(directory, state, image, backpressure, 0, recovered) {
                    // The image is durable and has every write, so the copy can serve untracked.
                    Err(error) if is_out_of_space(&error) => {
                        tracing::error!(%error, "no room to track changes; peers will be compared by hash");
                        state.update(|state| (state.intents, state.commits) = (None, None))?;
                        remove_files(&**directory);
                        Ok(None)
                    }
                    result => result.map(Some),
                }
            }
            Err(error) if is_corrupt(&error) => {
                tracing::error!(%error, "change tracking is lost; peers will be compared by hash");
                // Files that were copied while in use may not fit together. They may also be old,
                // and a jump would hide that from every controller and replica that saw a later
                // position.
                let jump = if files == FileHistory::Replaced {
                    0
                } else {
                    SEQUENCE_JUMP
                };
                state.update(|state| {
                    state.intents = None;
                    state.commits = None;
                    state.sequence = state.sequence.plus(jump);
                    state.cache = Cache::Lost;
                })?;
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }

    /// Makes the logs ready for the batch that follows the `Recovered` state.
    fn start(
        directory: &Arc<dyn Directory>,
        state: &Arc<StateFile>,
        image: &Arc<Image>,
        backpressure: &Arc<Backpressure>,
        wanted_log_bytes: u64,
        Recovered {
            sequence,
            peer_trackers,
            interrupted,
            index,
        }: Recovered,
    ) -> io::Result<Arc<Self>> {
        let cost_bytes = backpressure.written();
        let peer_trackers: Vec<_> = (peer_trackers.into_values())
            .map(|peer| {
                Backlog::new(
                    peer.resume_state,
                    peer.unreplicated,
                    AppliedBatch {
                        sequence,
                        cost_bytes,
                    },
                    directory.limits(),
                )
            })
            .map(|backlog| PeerTracker::new(backlog, image))
            .collect();
        let staging_salt = directory.salt()?;
        let buffer = WriteBuffer::create(&**directory, staging_salt);
        old_logs::remove(&**directory)?;
        let bytes = first_log_bytes(&**directory, image, wanted_log_bytes)?;
        let (salt, log) = directory.reserve().spend(bytes, || {
            let start = Start {
                form: form_for(state),
                salt: directory.salt()?,
                after: sequence,
                bytes,
                stamped_bytes: 0,
            };
            Log::create(&**directory, Path::new(LOG_FILE), start).map(|log| (start.salt, log))
        })?;
        let mut file = ChangeIndex::new(directory, state, staging_salt, sequence);
        // Recovery has synced the image.
        let is_synced = index.is_some();
        match index.map(|index| file.reopen(index)) {
            Some(Err(error)) if is_media_error(&error) => {
                tracing::warn!(%error, "moving the change index off a bad sector");
                file.rewrite(&peer_trackers, true)?;
            }
            Some(result) => result?,
            None => file.create(salt)?,
        }
        if is_synced {
            directory.sync()?;
            state.update(|state| state.commits = Some(salt))?;
        }
        let mut pipeline = Pipeline::new(
            sequence,
            cost_bytes,
            is_synced,
            directory.limits(),
            Instant::now(),
        );
        if image.is_drive_slow() {
            // The log then has the data of the first writes too, so that their flush need not wait for the image.
            pipeline.want_flush();
        }
        let synced = pipeline.synced();
        // An image on a file system of its own could hang alone, so it shares no thread.
        let drive =
            (directory.metadata(Path::new(STATE_FILE))).filter(|_| !image.has_sync_counter());
        Ok(Arc::new_cyclic(|this| Self {
            this: this.clone(),
            drive: drive.map(|metadata| metadata.device),
            directory: Arc::clone(directory),
            state: Arc::clone(state),
            image: Arc::clone(image),
            backpressure: Arc::clone(backpressure),
            pipeline: pipeline.into(),
            peer_trackers: peer_trackers.into(),
            interrupted: interrupted.into(),
            admission: Admission::default(),
            write_depth: WriteDepth::default(),
            buffer,
            stamped_salt: (log.form() == Form::Stamped).then_some(salt).into(),
            log: Arc::new(Some(log).into()),
            index: Arc::new(Index { file, synced }.into()),
            applying: ().into(),
            is_moving_blocks: false.into(),
            flushes_on_threads: tokio::sync::Semaphore::new(2),
            due: Notify::new(),
            progress: Notify::new(),
            logged: Notify::new(),
        }))
    }
}
