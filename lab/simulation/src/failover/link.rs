//! The stream from the first owner to its standby.

use std::time::{Duration, Instant};

use tidewater_mirror::{Error, SendAllowance};
use tidewater_ownership::{Event, HandoffAbort, HandoffEvent, StreamState};
use tidewater_volume::BLOCK_BYTES;

use super::{Cluster, FIRST_OWNER, STANDBY};
use crate::stream::{ReceiverCall, Stream};

const ALLOWANCE: SendAllowance = SendAllowance {
    frame_bytes: 8 * BLOCK_BYTES,
    compared_bytes_min: 0,
    may_copy: true,
    bytes_per_second: None,
    other_moves: 0,
    is_background: false,
};

/// One connection. Each end can go on for a while after the other has stopped.
pub(super) struct Link {
    pub stream: Stream,
    /// Whether the standby still applies frames. Replies that it sent earlier can arrive after it
    /// has stopped.
    pub is_receiving: bool,
}

impl Cluster {
    /// Replaces a connection that has broken, as the owner's sender does.
    pub(super) fn connect(&mut self) {
        let owner = &self.nodes[FIRST_OWNER];
        let is_sending = owner.has_opened && owner.host.agent.machine.ownership().is_live();
        let is_connected = self.link.as_ref().is_some_and(|link| link.is_receiving);
        if !is_sending || is_connected || self.is_owner_isolated || self.is_down(FIRST_OWNER) {
            return;
        }
        self.link = None;
        let epoch = owner.host.volume.epochs().won;
        self.raise(STANDBY, Event::Connected(epoch));
        if self.is_down(STANDBY) {
            return;
        }
        let [owner, standby] = self.nodes.each_ref().map(|node| &node.host);
        if !standby.agent.machine.ownership().accepts_stream(epoch) {
            return self.send(FIRST_OWNER, Event::StandbyLost);
        }
        if standby
            .volume
            .admit_owner(owner.volume.sent_position())
            .is_err()
        {
            return;
        }
        if let Ok(stream) = Stream::open(&owner.volume, &standby.volume, true, self.now) {
            self.standby_position = stream.reported_position;
            self.link = Some(Link {
                stream,
                is_receiving: true,
            });
        }
    }

    /// Takes one step of the stream, chosen at random.
    pub(super) fn step_link(&mut self) {
        self.link_phase(fastrand::u8(..4));
    }

    /// Lets the stream make one whole round trip.
    pub(super) fn exchange(&mut self) {
        self.now += Duration::from_millis(crate::random::any(&[1, 1, 50, 1000]));
        for phase in 0..4 {
            self.link_phase(phase);
        }
    }

    /// Updates the state of the stream as the owner's machine sees it.
    pub(super) fn report_stream(&mut self) {
        self.reported_stream = match &self.link {
            Some(link) if link.stream.outbound.is_sync_wait_overdue() => StreamState::Lost,
            Some(link) if link.stream.outbound.is_caught_up() => StreamState::CaughtUp,
            Some(_) => StreamState::Behind,
            None => StreamState::Lost,
        };
    }

    /// Runs one of the four phases of a round trip. An error stops the end that met it.
    fn link_phase(&mut self, phase: u8) {
        let is_owner_up = !self.is_down(FIRST_OWNER);
        let is_standby_up = !self.is_down(STANDBY);
        let Some(link) = &mut self.link else { return };
        let stream = &mut link.stream;
        let result = match phase {
            0 if is_owner_up => {
                let volume = &self.nodes[FIRST_OWNER].host.volume;
                if let Err(error) = volume.apply_staged() {
                    trace!("  the staged writes are not applied: {error}");
                }
                Ok(())
            }
            1 if is_owner_up => plan_and_send(stream, self.now).map(|declined| {
                if let Some(operation) = declined {
                    let event = HandoffEvent::Failed(HandoffAbort::StreamEnded);
                    self.finish_operation(operation, event);
                }
            }),
            2 if is_standby_up && link.is_receiving && !self.is_owner_isolated => {
                match receive(stream) {
                    Ok(Some(call)) => self.handle_call(call),
                    Ok(None) => {}
                    Err(_) => link.is_receiving = false,
                }
                Ok(())
            }
            3 if is_owner_up => {
                stream.receive_replies(fastrand::usize(1..40), self.now);
                self.standby_position = stream.reported_position;
                stream.complete_checkpoint()
            }
            _ => Ok(()),
        };
        if result.is_err() {
            self.link = None;
        }
    }
}

/// Takes one command, and sends what is due. Returns the operation whose command was declined.
fn plan_and_send(stream: &mut Stream, now: Instant) -> Result<Option<u64>, Error> {
    let declined = stream.take_command(now, &ALLOWANCE)?;
    if !stream.has_sent_cutover() {
        stream.outbound.plan_frames(now, 0, &ALLOWANCE)?;
    }
    while stream.read_copy_batch()? {}
    stream.send(now);
    Ok(declined)
}

/// Applies some frames, and stops at one that asks something of the standby's task.
fn receive(stream: &mut Stream) -> Result<Option<ReceiverCall>, Error> {
    for _ in 0..fastrand::u8(1..20) {
        if let Some(call) = stream.receive()? {
            return Ok(Some(call));
        }
    }
    stream.save()?;
    Ok(None)
}
