//! The network that joins a rig's nodes: plain loopback, or network namespaces on a bridge.

use std::{
    collections::BTreeSet,
    env,
    io::{Write, stderr},
    net::{Ipv4Addr, TcpListener},
};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;

use crate::{place::Place, process::Run};

/// The number of addresses in one network, which is a /20.
const ADDRESSES: u32 = 1 << 12;
/// The port that reserves a block of loopback addresses. Like every port of the rig, it is below
/// the ephemeral range, so no outgoing connection takes it.
const RESERVATION_PORT: u16 = 17400;

/// Whether namespaces and mounts can be made. A test that gets `false` should return at once.
///
/// # Panics
/// Under `CI=true`, where a skipped test would pass for one that ran.
#[must_use]
pub fn have_root() -> bool {
    let Err(error) = Place::in_new_namespace(Ipv4Addr::UNSPECIFIED) else {
        return true;
    };
    let thread = std::thread::current();
    let name = thread.name().unwrap_or("this");
    assert!(
        env::var("CI").as_deref() != Ok("true"),
        "{name} must run in CI, but {error:#}"
    );
    // Written directly, because the test harness hides what a passing test prints.
    writeln!(stderr(), "\n*** SKIPPED, NOT PASSED: {name}: {error:#} ***")
        .expect("a skipped test must be able to say so");
    false
}

/// A private network, on which each [`Place`] has an address.
///
/// Only a bridged network can limit a place's bandwidth or drop its packets.
#[derive(Debug)]
pub struct Network {
    base: Ipv4Addr,
    fabric: Fabric,
    wiring: Mutex<Wiring>,
}

#[derive(Debug)]
enum Fabric {
    /// Holding a port on a block's first address keeps other runs out of the block.
    Loopback {
        _reservation: TcpListener,
    },
    Bridge {
        switch: Place,
    },
}

#[derive(Debug, Default)]
struct Wiring {
    ports: Vec<Port>,
    /// The pairs of sender and receiver whose packets are dropped.
    blocked: BTreeSet<(Ipv4Addr, Ipv4Addr)>,
}

#[derive(Debug)]
struct Port {
    place: Place,
    egress_mbit: u64,
}

impl Network {
    /// Reserves a block of 127/8 that no other run has. It needs no root, and has no limits or
    /// partitions.
    pub fn loopback() -> Result<Self> {
        // The thread's own generator is not used, because a test may have seeded it.
        let mut random = fastrand::Rng::with_seed(std::process::id().into());
        let reserve = |_| {
            let base = Ipv4Addr::from((127 << 24) + random.u32(16..4095) * ADDRESSES);
            Some((base, TcpListener::bind((base, RESERVATION_PORT)).ok()?))
        };
        let (base, _reservation) = (0..4096)
            .find_map(reserve)
            .context("no loopback block is free")?;
        Ok(Self {
            base,
            fabric: Fabric::Loopback { _reservation },
            wiring: Mutex::default(),
        })
    }

    /// Makes a bridge in a namespace of its own. It needs root.
    pub fn bridged() -> Result<Self> {
        let base = Ipv4Addr::new(10, 213, 0, 0);
        let switch = Place::in_new_namespace(base)?;
        shell(&switch, "ip link add switch up type bridge")?;
        Ok(Self {
            base,
            fabric: Fabric::Bridge { switch },
            wiring: Mutex::default(),
        })
    }

    /// Adds a place, which may send at most `egress_mbit` Mbit/s. Zero means no limit.
    pub fn add(&self, egress_mbit: u64) -> Result<Place> {
        let mut wiring = self.wiring.lock();
        let number = u32::try_from(wiring.ports.len())? + 1;
        ensure!(
            number < ADDRESSES - 1,
            "a network has room for {} places",
            ADDRESSES - 2
        );
        let address = Ipv4Addr::from(self.base.to_bits() + number);
        let port = if matches!(self.fabric, Fabric::Loopback { .. }) && egress_mbit == 0 {
            Port {
                place: Place::on_loopback(address),
                egress_mbit,
            }
        } else {
            let port = Port {
                place: Place::in_new_namespace(address)?,
                egress_mbit,
            };
            self.plug(&port)?;
            port
        };
        let place = port.place.clone();
        wiring.ports.push(port);
        Ok(place)
    }

    /// Limits what the place receives to `mbit` Mbit/s, until its power is cut.
    pub fn limit_ingress(&self, place: &Place, mbit: u64) -> Result<()> {
        shape(self.switch()?, &port_name(place), mbit)
    }

    /// Silently drops all that `senders` send to `receivers`, on top of earlier blocks.
    pub fn block(&self, senders: &[&Place], receivers: &[&Place]) -> Result<()> {
        self.switch()?;
        let mut wiring = self.wiring.lock();
        for receiver in receivers {
            let others = senders
                .iter()
                .filter(|sender| sender.address() != receiver.address());
            wiring
                .blocked
                .extend(others.map(|sender| (sender.address(), receiver.address())));
            wiring.filter(receiver)?;
        }
        Ok(())
    }

    /// Lets `bytes` more through from `sender` to `receiver`, and silently drops the rest. The next change of the
    /// receiver's blocks ends that.
    pub fn block_after(&self, sender: &Place, receiver: &Place, bytes: u64) -> Result<()> {
        self.wiring.lock().filter(receiver)?;
        let from = sender.address();
        let rule =
            format!("add rule ip faults input ip saddr {from} quota over {bytes} bytes drop");
        receiver.command("nft").arg(rule).run().map(drop)
    }

    /// Ends the blocks from `senders` to `receivers`, and leaves all others in force.
    pub fn unblock(&self, senders: &[&Place], receivers: &[&Place]) -> Result<()> {
        let mut wiring = self.wiring.lock();
        for receiver in receivers {
            wiring.blocked.retain(|(from, to)| {
                *to != receiver.address() || senders.iter().all(|sender| sender.address() != *from)
            });
            wiring.filter(receiver)?;
        }
        Ok(())
    }

    /// Ends every block.
    pub fn heal(&self) -> Result<()> {
        let mut wiring = self.wiring.lock();
        let blocked = std::mem::take(&mut wiring.blocked);
        let mut receivers = wiring.ports.iter().map(|port| &port.place).filter(|place| {
            blocked
                .iter()
                .any(|(_, receiver)| *receiver == place.address())
        });
        receivers.try_for_each(|place| wiring.filter(place))
    }

    /// Removes the place's link, so that its peers get no reset when its programs die.
    pub(crate) fn unplug(&self, place: &Place) -> Result<()> {
        shell(
            self.switch()?,
            &format!("ip link delete {}", port_name(place)),
        )
    }

    /// Gives the place a new namespace and link. What its old sockets still held is never
    /// delivered.
    pub(crate) fn reboot(&self, place: &Place) -> Result<()> {
        let mut wiring = self.wiring.lock();
        place.renew_namespace()?;
        wiring.filter(place)?;
        self.plug(wiring.port(place)?)
    }

    fn switch(&self) -> Result<&Place> {
        match &self.fabric {
            Fabric::Bridge { switch } => Ok(switch),
            Fabric::Loopback { .. } => {
                anyhow::bail!("caps, partitions and power cuts need namespaces, not loopback")
            }
        }
    }

    fn plug(&self, port: &Port) -> Result<()> {
        let switch = self.switch()?;
        let place = &port.place;
        let name = port_name(place);
        let address = place.address();
        let namespace = place
            .namespace_path()
            .context("the place has no namespace")?;
        // A fixed hardware address keeps the peers' neighbour tables right across a reboot.
        let [.., high, low] = address.octets();
        let peer =
            format!("name uplink address 02:00:00:00:{high:02x}:{low:02x} netns {namespace}");
        shell(
            switch,
            &format!("ip link add {name} up master switch type veth peer {peer}"),
        )?;
        let up = "ip link set lo up; ip link set uplink up";
        shell(
            place,
            &format!("ip address add {address}/20 dev uplink; {up}"),
        )?;
        place.apply_aliases()?;
        shape(place, "uplink", port.egress_mbit)
    }
}

impl Wiring {
    fn port(&mut self, place: &Place) -> Result<&mut Port> {
        let found = self
            .ports
            .iter_mut()
            .find(|port| port.place.address() == place.address());
        found.context("the place is on another network")
    }

    /// Installs the rules that drop packets for `receiver`. They are dropped on arrival, because
    /// dropping them on the way out would give the sender an error.
    fn filter(&self, receiver: &Place) -> Result<()> {
        let senders = self
            .blocked
            .iter()
            .filter(|(_, to)| *to == receiver.address());
        let rules: String = senders
            .map(|(from, _)| format!("ip saddr {from} drop; "))
            .collect();
        let chain = format!("chain input {{ type filter hook input priority 0; {rules}}}");
        let ruleset = format!("flush ruleset; table ip faults {{ {chain}; }}");
        receiver.command("nft").arg(ruleset).run().map(drop)
    }
}

/// Limits what one interface sends. Zero means no limit.
fn shape(place: &Place, interface: &str, mbit: u64) -> Result<()> {
    if mbit == 0 {
        return Ok(());
    }
    // The burst is 2 ms of traffic, so that a late timer does not lower the rate. It is never less
    // than two GSO packets.
    let burst_bytes = (mbit * 250).max(128 << 10);
    let discipline = format!("tbf rate {mbit}mbit burst {burst_bytes} latency 20ms");
    shell(
        place,
        &format!("tc qdisc replace dev {interface} root {discipline}"),
    )
}

fn port_name(place: &Place) -> String {
    format!("port{}", place.address().to_bits() % ADDRESSES)
}

fn shell(place: &Place, script: &str) -> Result<()> {
    place.command("sh").args(["-ec", script]).run().map(drop)
}
