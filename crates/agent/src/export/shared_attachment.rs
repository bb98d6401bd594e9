//! Lets one address at a time write through an attachment's export on TCP, where no process can be named.
//!
//! The rule is that of the plain exports. An attachment works only through its own host, so that host decides by itself,
//! and needs to know of a connection only while that is open.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Instant;

use tidewater_device::Error;
use tidewater_ownership::{DiskName, Place, PlainPeriod, PlainWriter, Seating, Ticket};

use super::callers::Caller;
use super::connections::Group;
use super::seats::Answer;
use crate::context::Context;

/// Who writes through one attachment on TCP.
#[derive(Debug, Default)]
pub(super) struct TcpWriters {
    rule: PlainWriter,
    seated: Vec<Weak<Caller>>,
}

/// One connection's place among them.
#[derive(Debug)]
pub(super) struct TcpSeat {
    pub caller: Arc<Caller>,
    context: Arc<Context>,
    disk: DiskName,
    group: Arc<Group>,
    is_seated: AtomicBool,
}

impl TcpSeat {
    pub(super) fn new(
        context: &Arc<Context>,
        disk: DiskName,
        group: Arc<Group>,
        caller: Arc<Caller>,
    ) -> Self {
        Self {
            caller,
            context: Arc::clone(context),
            disk,
            group,
            is_seated: false.into(),
        }
    }

    /// Call this before each write.
    pub(super) fn admit(&self) -> Result<(), Error> {
        let (connection, ticket) = (&self.caller.connection, self.caller.ticket());
        let TcpWriters { rule, seated } = &mut *self.group.tcp_writers.lock();
        let is_seated = self.is_seated.load(Ordering::Relaxed);
        if is_seated && ticket.is_none() && rule.is_alone(connection) {
            return Ok(());
        }
        let place = Place {
            connection,
            has_written: false,
            is_seated,
            ticket,
        };
        if rule.sit(place, PlainPeriod::default(), Instant::now()) != Seating::Seated {
            return Err(Error::ReadOnly);
        }
        rule.note_write(connection);
        if !self.is_seated.swap(true, Ordering::Relaxed) {
            seated.retain(|it| it.strong_count() > 0);
            seated.push(Arc::downgrade(&self.caller));
        }
        Ok(())
    }

    /// What keeps the client from writing.
    pub(super) fn ask(&self) -> Answer {
        let TcpWriters { rule, seated } = &mut *self.group.tcp_writers.lock();
        let (client, period) = (&self.caller.connection.client, PlainPeriod::default());
        let rivalry = rule.rivalry(client, period, Ticket(fastrand::u64(..)), Instant::now());
        if let Some(first) = rule.seated().filter(|_| rivalry.is_taken) {
            seated
                .iter()
                .filter_map(Weak::upgrade)
                .for_each(|it| it.watch());
            if (self.context.guests).note_second_writer(self.disk.clone(), first, client) {
                self.context.report_due.notify_one();
            }
        }
        Some((period.epoch, rivalry))
    }
}

impl Drop for TcpSeat {
    fn drop(&mut self) {
        if *self.is_seated.get_mut() {
            let rule = &mut self.group.tcp_writers.lock().rule;
            rule.rise(&self.caller.connection, Instant::now());
            rule.farewell(&self.caller.connection, true, PlainPeriod::default());
        }
    }
}
