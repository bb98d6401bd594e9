//! An operator's evacuations, of which some are prepared first, and some are returned.

use std::time::Duration;

use anyhow::Result;
use tidewater_rig::{Cli, Evacuation, wait_until};

use super::{Operator, TIMEOUT, outcome, uncordon};
use crate::{
    harness::{Aim, may_fail, sleep_ms},
    history::{Command, Order, Seen},
};

impl Operator<'_> {
    /// Orders `host` emptied, which starts its preparation if it has one.
    pub(super) fn evacuate(&mut self, host: &str) -> Result<()> {
        self.empty(host, &["evacuate", "--host", host])
    }

    /// Orders the `owner` of this protected disk emptied, and offers the handoff to its `standby` as a
    /// target for faults.
    pub(super) fn evacuate_to_standby(&mut self, owner: &str, standby: &str) -> Result<()> {
        uncordon(self.harness, standby);
        self.harness.offer(Aim::Handoff {
            disk: self.subject.name.clone(),
            from: owner.into(),
            to: standby.into(),
        });
        self.evacuate(owner)
    }

    /// Prepares the evacuation of `host`. A little later it usually starts that evacuation, and otherwise
    /// cancels it or leaves it for the other operators to meet.
    pub(super) fn prepare_evacuation(&mut self, host: &str) -> Result<()> {
        let flags = ["--host", host, "--prepare"];
        let Seen { span, value } = self.harness.ask(|cli| cli.evacuate(&flags));
        // If the host is being emptied already, the answer is that evacuation.
        let Some(prepared) = (value.as_ref().ok()).filter(|it| it.other["is_preparing"] == true)
        else {
            return self.list_moves();
        };
        let id = &prepared.id;
        self.file(Command {
            span,
            order: Order::Prepare(id.clone()),
            outcome: outcome(&value),
        });
        sleep_ms(self.random.u64(..4000));
        may_fail(self.list_moves());
        match self.random.u8(..10) {
            0 => Ok(()),
            1..3 => self.order(Order::Cancel(id.clone()), |cli| {
                cli.run(&["evacuation", "cancel", id])
            }),
            _ => self.empty(host, &["evacuation", "start", id]),
        }
    }

    /// Empties `host`, waits a little for it to be safe to power off, and brings everything back to it.
    pub(super) fn evacuate_and_return(&mut self, host: &str) -> Result<()> {
        let order = Order::Other(format!("evacuate {host}"));
        let evacuation = self.order(order, |cli| cli.evacuate(&["--host", host]));
        if let Ok(Evacuation { id, .. }) = evacuation {
            let patience = Duration::from_millis(self.random.u64(200..2000));
            may_fail(self.order(Order::AwaitSafe(host.into()), |cli| {
                (cli.with_timeout(patience)).run(&["host", "wait", host, "--safe"])
            }));
            self.watch_evacuation(&id);
            let returned = self.order(Order::Return(host.into()), |cli| {
                cli.json(&["evacuation", "return", &id])
            });
            if let Ok(Evacuation { id, .. }) = returned {
                self.harness.history.lock().returns.insert(id.clone());
                self.watch_evacuation(&id);
                may_fail(self.audit());
            }
        }
        uncordon(self.harness, host);
        self.list_moves()
    }

    /// Leaves an evacuation's moves alone for a few seconds, or until it has ended.
    fn watch_evacuation(&self, id: &str) {
        may_fail(wait_until("the evacuation to end", TIMEOUT, || {
            self.harness.view(&self.subject.name)?;
            let show = |cli: &Cli| cli.json::<Evacuation>(&["evacuation", "show", id]);
            Ok(!self.harness.ask(show).value?.other["ended_at"].is_null())
        }));
    }

    /// Gives a `command` that empties `host`, and soon tries to let that host take disks again.
    fn empty(&mut self, host: &str, command: &[&str]) -> Result<()> {
        let order = Order::Other(format!("evacuate {host}"));
        may_fail(self.order(order, |cli| cli.run(command)));
        sleep_ms(self.random.u64(..2000));
        uncordon(self.harness, host);
        self.list_moves()
    }
}
