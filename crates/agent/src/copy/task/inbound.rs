//! Decides which peer may write to a replica, or read its last recovery point.

use std::sync::Arc;

use tidewater_ownership::{Epoch, Event};
use tidewater_transport::Connection;
use tidewater_volume::{FrozenView, LentSalvage, unblock};
use tokio_util::sync::CancellationToken;

use super::CopyTask;
use super::standby::is_current;
use crate::copy::command::Refused;
use crate::copy::error::CopyError;
use crate::copy::inbound::{ArrivedCutover, Receiver};
use crate::export::frozen_view::SalvagedView;
use crate::peer::forwarding::{PacedReads, Pacer};
use crate::peer::handshake::{OwnerHistory, PeerResponse, send_response};
use crate::peer::socket_route::overhead;
use crate::threads;

impl CopyTask {
    /// Carries out `Command::TakeStream`.
    pub(super) async fn take_stream(
        &mut self,
        registry_epoch: Epoch,
        epoch: Epoch,
        history: OwnerHistory,
        connection: Box<Connection>,
    ) -> Result<(), Refused> {
        // Such a replica is left as it is, until the controller has it kept.
        let tail = self.copy.volume.replica().doubtful_tail();
        let waived = tail.filter(|tail| history.gaps.overruled().contain(*tail));
        let held = (self.copy.volume.highest_known_position()).max(waived.unwrap_or_default());
        if history.gaps.contain(held) || held.epoch > epoch.max(registry_epoch) {
            let why = format!("the replica holds the disk at {held}, which the owner lacks");
            let response = Box::new(PeerResponse::Refused(why));
            return Err(Refused {
                connection,
                response,
            });
        }
        // The sender's epoch is trusted only up to the one that the registry is known to have
        // reached. Otherwise the sender could raise the fence for good, or keep its stream through
        // a fence that is meant for it.
        let proven = epoch.min(registry_epoch);
        self.raise(Event::Connected(proven)).await;
        if !self.machine.ownership().accepts_stream(epoch) || self.copy.stopped.is_cancelled() {
            let response = Box::new(self.explain_refusal(epoch));
            return Err(Refused {
                connection,
                response,
            });
        }
        self.inbound.end().await;
        let volume = Arc::clone(&self.copy.volume);
        if let Err(error) = unblock(move || volume.admit_owner(history.sent)).await {
            let response = PeerResponse::Refused(format!("cannot store its state: {error}"));
            return Err(Refused {
                connection,
                response: Box::new(response),
            });
        }

        let receiver = Receiver(
            Arc::clone(&self.copy),
            tidewater_version::Version(connection.agreed_version),
        );
        let revoked = self.copy.context.security.revoked(connection.peer());
        let serve = move |connection, stop, result| receiver.run(connection, revoked, stop, result);
        self.inbound.start(
            &threads::RECEIVE,
            self.copy.thread_group,
            *connection,
            serve,
        );
        Ok(())
    }

    /// Passes a cutover to the state machine. If the copy then asks for the disk, the source is sent
    /// the result. Otherwise its connection is closed.
    pub(super) async fn take_cutover(&mut self, (cutover, reply): ArrivedCutover) {
        self.cutover_reply = Some(reply);
        self.raise(Event::Cutover {
            from: cutover.checkpoint.position.epoch,
            id: cutover.id,
            move_stats: cutover.move_stats,
        })
        .await;
        self.cutover_reply = None;
    }

    /// Returns what to tell an owner at `epoch` whose stream the state machine does not accept.
    fn explain_refusal(&self, epoch: Epoch) -> PeerResponse {
        let ownership = self.machine.ownership();
        let epochs = ownership.epochs();
        let is_fenced = epoch < epochs.fence.max(epochs.won) && ownership.is_live();
        if is_fenced {
            PeerResponse::Fenced
        } else {
            PeerResponse::Refused("the copy can't take a stream now".into())
        }
    }

    /// Carries out `Command::LendPoint`. The reader takes the place of the inbound stream, so
    /// there is at most one, and the next owner ends it.
    pub(super) async fn lend_point(
        &mut self,
        epoch: Epoch,
        connection: Box<Connection>,
    ) -> Result<(), Refused> {
        let frozen_view = match self.freeze_last_point(epoch).await {
            Ok(frozen_view) => frozen_view,
            Err(error) => {
                let response = Box::new(PeerResponse::Refused(error.to_string()));
                return Err(Refused {
                    connection,
                    response,
                });
            }
        };
        // The new copy gets no tail, so its position must cover every flush.
        let mut point = frozen_view.point();
        point.position = (self.copy.volume.replica().doubtful_tail()).unwrap_or(point.position);
        let offer = PeerResponse::Fetch {
            point,
            size_bytes: frozen_view.size_bytes(),
        };
        let revoked = self.copy.context.security.revoked(connection.peer());
        let context = &self.copy.context;
        let record = self.copy.record_cache.record();
        let owner = record.as_ref().map_or(context.name(), |it| &it.owner.host);
        let pacer = Pacer::new(context, owner, overhead(&connection));
        let salvage = LentSalvage::new(Arc::clone(&self.copy.volume), frozen_view);
        let serve = async move |mut connection, stop: CancellationToken, _in_use| {
            send_response(&mut connection, &offer).await?;
            let device = PacedReads::new(SalvagedView(salvage.into()), pacer);
            let served = tidewater_nbd::transmit(connection, &device, revoked);
            stop.run_until_cancelled(served).await.unwrap_or(Ok(()))
        };
        self.inbound
            .start(&threads::LEND, self.copy.thread_group, *connection, serve);
        Ok(())
    }

    /// Fences `epoch`, and opens a reader of the last point of that epoch.
    async fn freeze_last_point(&mut self, epoch: Epoch) -> Result<Arc<FrozenView>, CopyError> {
        self.raise(Event::Connected(epoch.next())).await;
        let is_fenced = self.machine.ownership().accepts_stream(epoch.next());
        if !is_fenced || self.copy.stopped.is_cancelled() || !is_current(&self.copy) {
            return Err(CopyError::PointNotCurrent);
        }
        self.inbound.end().await;
        let volume = Arc::clone(&self.copy.volume);
        unblock(move || volume.replica().open_frozen_view(0))
            .await?
            .ok_or(CopyError::PointNotCurrent)
    }
}
