//! An operator's evacuations, of which some are prepared first.

use anyhow::Result;

use super::{Operator, outcome, uncordon};
use crate::{
    harness::{may_fail, sleep_ms},
    history::{Command, Order, Seen},
};

impl Operator<'_> {
    /// Orders `host` emptied, which starts its preparation if it has one.
    pub(super) fn evacuate(&mut self, host: &str) -> Result<()> {
        self.empty(host, &["evacuate", "--host", host])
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

    /// Gives a `command` that empties `host`, and soon tries to let that host take disks again.
    fn empty(&mut self, host: &str, command: &[&str]) -> Result<()> {
        let order = Order::Other(format!("evacuate {host}"));
        may_fail(self.order(order, |cli| cli.run(command)));
        sleep_ms(self.random.u64(..2000));
        uncordon(self.harness, host);
        self.list_moves()
    }
}
