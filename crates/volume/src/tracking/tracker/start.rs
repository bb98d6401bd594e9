//! Creates a tracker, either afresh or from the logs that an earlier run left.

use std::io;
use std::sync::Arc;
use std::time::Instant;

use tokio::sync::Notify;

use super::admission::Admission;
use super::commits::Commits;
use super::pipeline::Pipeline;
use super::{Logs, Tracker, remove_files};
use crate::fingerprint::FileEvidence;
use crate::image::Image;
use crate::replica::CopyOnWriteImage;
use crate::state::{Cache, StateFile};
use crate::storage::{Directory, is_corrupt, is_media_error, is_out_of_space};
use crate::tracking::backlog::{AppliedBatch, Backlog};
use crate::tracking::backpressure::Backpressure;
use crate::tracking::intent_log::IntentLog;
use crate::tracking::peer_tracker::PeerTracker;
use crate::tracking::recovery::{Recovered, recover, replay_commits};
use crate::tracking::staging_log::StagingFiles;

/// A copy whose intent log is damaged cannot know its sequence number. It adds this to the stored
/// one, which takes it well past any number that it can have reached.
const SEQUENCE_JUMP: u64 = 1 << 32;

impl Tracker {
    /// Starts tracking, with no peers yet.
    pub(crate) fn create(
        directory: &Arc<dyn Directory>,
        state: &Arc<StateFile>,
        image: &Arc<Image>,
        backpressure: &Arc<Backpressure>,
    ) -> io::Result<Arc<Self>> {
        let fresh = Recovered {
            sequence: state.get().sequence,
            peer_trackers: Default::default(),
            interrupted: Default::default(),
            log: None,
        };
        Self::start(directory, state, image, backpressure, fresh)
    }

    /// Recovers the tracker of a copy that had one when it stopped. Returns `None` if it had none,
    /// or if tracking cannot go on, in which case the peers will be compared by hash.
    pub(crate) fn recover(
        directory: &Arc<dyn Directory>,
        state: &Arc<StateFile>,
        image: &Arc<Image>,
        backpressure: &Arc<Backpressure>,
        files: FileEvidence,
    ) -> io::Result<Option<Arc<Self>>> {
        let commits = replay_commits(&**directory, image, state)?;
        let Some(salt) = state.get().intents else {
            return Ok(None);
        };
        match recover(&**directory, image, state, salt, commits) {
            Ok(recovered) => {
                state.update(|state| state.sequence = recovered.sequence)?;
                match Self::start(directory, state, image, backpressure, recovered) {
                    // The image is durable and has every write, so the copy can serve untracked.
                    Err(error) if is_out_of_space(&error) => {
                        tracing::error!(%error, "no room to track changes; peers will be compared by hash");
                        state.update(|state| state.intents = None)?;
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
                let jump = if files == FileEvidence::Replaced {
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
        Recovered {
            sequence,
            peer_trackers,
            interrupted,
            log,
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
        let staging_files = StagingFiles::create(&**directory, staging_salt, sequence)?;
        let mut intents = IntentLog::new(directory, state, staging_salt);
        // Recovery has synced the image.
        let is_synced = log.is_some();
        match log.map(|log| intents.reopen(log)) {
            Some(Err(error)) if is_media_error(&error) => {
                tracing::warn!(%error, "moving the intent log off a bad sector");
                intents.rewrite(&peer_trackers, sequence, true)?;
            }
            Some(result) => result?,
            None => intents.rewrite(&peer_trackers, sequence, false)?,
        }
        let batch_bytes = directory.limits().batch_bytes;
        let pipeline = Pipeline::new(sequence, cost_bytes, is_synced, batch_bytes, Instant::now());
        let logs = Logs {
            intents,
            commits: Commits::default(),
            synced: pipeline.synced(),
        };
        Ok(Arc::new(Self {
            directory: Arc::clone(directory),
            state: Arc::clone(state),
            image: Arc::clone(image),
            backpressure: Arc::clone(backpressure),
            pipeline: pipeline.into(),
            peer_trackers: peer_trackers.into(),
            interrupted: interrupted.into(),
            admission: Admission::new(staging_files).into(),
            logs: Arc::new(logs.into()),
            applying: CopyOnWriteImage::new(image).into(),
            may_have_readers: false.into(),
            flushes_on_threads: tokio::sync::Semaphore::new(2),
            due: Notify::new(),
            progress: Notify::new(),
        }))
    }
}
