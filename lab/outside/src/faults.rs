//! Faults, and the aiming of several at once at the hosts that a command concerns.

use std::{panic, thread, time::Duration};

use anyhow::Result;
use tidewater_rig::{DeviceFault, Node, Operation, PowerLoss, Role, SavedDevice};

use crate::{
    stalls::Stalls,
    trial::{Trial, pick, sleep_ms},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Kill,
    Pause,
    /// The node reaches no other node. Guests and operators still reach it.
    Isolate,
    /// The node reaches the controllers, but no host.
    CutOffFromHosts,
    /// The node reaches the hosts, but no controller.
    CutOffFromControllers,
    /// The node hears the others, but they do not hear it.
    Mute,
    PowerCut,
    /// Each flush of the host's device takes up to two seconds.
    SlowDevice,
}

use Fault::*;

const HOST_FAULTS: [Fault; 11] = [
    Kill,
    Kill,
    Pause,
    Isolate,
    CutOffFromHosts,
    CutOffFromControllers,
    Mute,
    PowerCut,
    PowerCut,
    PowerCut,
    SlowDevice,
];

/// The faults after which an owner is of no more use, so that its sync standby must take over.
pub(crate) const FATAL_FAULTS: [Fault; 4] = [Kill, Pause, Isolate, PowerCut];

impl Trial {
    /// Starts a fault, which lasts until [`Trial::heal`].
    pub(crate) fn inflict(&self, fault: Fault, name: &str) -> Result<()> {
        let (cluster, start) = (&self.cluster, self.now());
        let node = cluster.node(name);
        let others = |role: Option<Role>| {
            let nodes = cluster.nodes().iter();
            let nodes = nodes.filter(|it| it.name() != name && role.is_none_or(|r| it.role() == r));
            Vec::from_iter(nodes.map(Node::name))
        };
        match fault {
            Kill => node.kill(),
            Pause => node.pause()?,
            Isolate => cluster.partition(&[name], &others(None))?,
            CutOffFromHosts => cluster.partition(&[name], &others(Some(Role::Agent)))?,
            CutOffFromControllers => cluster.partition(&[name], &others(Some(Role::Controller)))?,
            Mute => cluster.block(&[name], &others(None))?,
            PowerCut => node.cut_power(any_power_loss())?,
            SlowDevice if !node.is_running() => return Ok(()),
            SlowDevice => {
                let delay = Duration::from_millis(pick(&[100, 2000]));
                node.break_device(DeviceFault::Slow(Operation::Flush, delay))?;
            }
        }
        if fault == Kill {
            self.record().kills.push((self.since(start), name.into()));
        }
        if fault == PowerCut && node.role() == Role::Agent {
            self.record().power_cuts.push(self.since(start));
        }
        self.note_fault(start, &format!("{fault:?}"), name);
        Ok(())
    }

    /// Cuts the power of a host that was called safe. That excuses the loss of no write.
    pub(crate) fn power_off_safe_host(&self, host: &str) -> Result<()> {
        let (node, start) = (self.cluster.node(host), self.now());
        let was_running = node.is_running();
        node.cut_power(PowerLoss::Total)?;
        if was_running {
            self.note_fault(start, "PowerCut when safe", host);
        }
        Ok(())
    }

    /// Puts an `old` device in place of the host's own, or else an empty one. The host is left off.
    pub(crate) fn replace_device(&self, host: &str, old: Option<&SavedDevice>) -> Result<()> {
        let (node, start) = (self.cluster.node(host), self.now());
        self.storage_losses.lock().insert(host.into(), f64::MAX);
        if node.is_running() {
            self.inflict(PowerCut, host)?;
        }
        match old {
            Some(saved_state) => node.roll_back_device(saved_state)?,
            None => node.erase_device()?,
        }
        self.storage_losses.lock().insert(host.into(), self.now());
        self.note_fault(start, old.map_or("EmptyDevice", |_| "OldDevice"), host);
        Ok(())
    }

    /// Starts a fault of one controller or one member of etcd.
    pub(crate) fn harm_control_plane(&self) -> Result<()> {
        let nodes = self.cluster.nodes().iter();
        let mut nodes = Vec::from_iter(nodes.filter(|node| node.role() != Role::Agent));
        nodes.extend(self.cluster.with_role(Role::Controller));
        self.inflict(pick(&FATAL_FAULTS), pick(&nodes).name())
    }

    /// Starts two or three faults in quick succession, most of them on `hosts`. Now and then it cuts the
    /// power of the whole site instead.
    fn strike(&self, hosts: &[&str]) -> Result<()> {
        if fastrand::u8(..16) == 0 {
            self.count("power cuts of the whole site");
            let mut nodes = self.cluster.nodes().iter().rev();
            return nodes.try_for_each(|node| self.inflict(PowerCut, node.name()));
        }
        for _ in 0..fastrand::u8(2..=3) {
            match fastrand::u8(..5) {
                0 => self.harm_control_plane()?,
                _ => self.inflict(pick(&HOST_FAULTS), pick(hosts))?,
            }
            sleep_ms(0..pick(&[1, 30, 400]));
        }
        Ok(())
    }

    /// Runs `work`, strikes `hosts`, and ends those faults a few seconds later. The faults begin within
    /// `window_ms`, or else just as one of the hosts stalls at a crash point.
    pub(crate) fn under_faults<T: Send>(
        &self,
        hosts: &[&str],
        window_ms: u64,
        work: impl FnOnce() -> T + Send,
    ) -> Result<T> {
        self.withhold_flushes(fastrand::bool());
        let stalls = (fastrand::u8(..3) > 0)
            .then(|| Stalls::arm(&self.cluster, hosts))
            .transpose()?;
        thread::scope(|scope| {
            let worker = scope.spawn(work);
            match stalls {
                None => sleep_ms(0..window_ms),
                Some(stalls) => {
                    if let Some((host, point)) = stalls.await_first(window_ms + 1500)? {
                        self.count("faults: Stall");
                        self.record()
                            .faults
                            .push((self.since(self.now()), format!("{host} stalls at {point}")));
                        self.inflict(pick(&HOST_FAULTS), pick(&[host, host, pick(hosts)]))?;
                    }
                }
            }
            self.strike(hosts)?;
            sleep_ms(0..pick(&[300, 2000, 4000]));
            self.heal()?;
            Ok(worker
                .join()
                .unwrap_or_else(|why| panic::resume_unwind(why)))
        })
    }

    /// Ends every fault. The nodes return in a random order.
    pub(crate) fn heal(&self) -> Result<()> {
        self.cluster.ensure_no_crash()?;
        let start = self.now();
        let mut nodes = Vec::from_iter(self.cluster.nodes());
        fastrand::shuffle(&mut nodes);
        for node in nodes {
            node.resume()?;
            node.start()?;
            if node.role() == Role::Agent {
                node.repair_device()?;
            }
        }
        self.cluster.heal()?;
        self.record()
            .faults
            .push((self.since(start), "all faults end".into()));
        Ok(())
    }

    fn note_fault(&self, start: f64, kind: &str, node: &str) {
        self.count(&format!("faults: {kind}"));
        self.record()
            .faults
            .push((self.since(start), format!("{kind} of {node}")));
    }
}

fn any_power_loss() -> PowerLoss {
    let seed = fastrand::u64(..);
    pick(&[
        PowerLoss::Total,
        PowerLoss::Partial { seed },
        PowerLoss::PartOfDeviceCache { seed },
    ])
}
