//! The planner alone: single rounds, and whole evacuations in a fluid model.

mod drives;
mod evacuations;
mod fluid;
mod ledger;
mod machines;
mod precedence;
mod preparations;
mod rounds;
mod slow_hosts;
mod standbys;

use tidewater_ownership::{DiskId, HostName};
use tidewater_planner::{Disk, Ledger, Order, Site, Sites};
use tidewater_space::{Account, FillMax};

/// 25 Gb/s.
const LINK: u64 = 3_125_000_000;
const TERABYTE: u64 = 1_000_000_000_000;

fn host(name: &str) -> HostName {
    name.parse().unwrap()
}

/// One empty drive, of which nothing is reserved.
fn space(capacity_bytes: u64) -> Ledger {
    Ledger::of_one(
        Account {
            capacity_bytes,
            ..Account::default()
        },
        FillMax::FULL,
    )
}

/// A host's rack is the first letter of its name, and rack `s` is being evacuated.
fn sites<S: AsRef<str>>(names: impl IntoIterator<Item = S>) -> Sites {
    let site = |name: &str| Site {
        rack: name[..1].to_owned(),
        up: true,
        evacuating: name.starts_with('s'),
        space: space(1000 * TERABYTE),
        uplink: Some(LINK),
        ..Site::default()
    };
    let hosts = names
        .into_iter()
        .map(|name| (host(name.as_ref()), site(name.as_ref())));
    Sites {
        hosts: hosts.collect(),
        ..Sites::default()
    }
}

/// Disks of a terabyte that are ordered off `owner`.
fn disks(owner: &str, ids: std::ops::Range<u128>) -> Vec<Disk> {
    let disk = |id| Disk {
        id: DiskId::from_u128(id),
        vm: None,
        wants: Default::default(),
        only_to: Default::default(),
        standby_only_to: Default::default(),
        is_in_unit: false,
        owner: host(owner),
        drive: None,
        thick_bytes: 0,
        is_served: true,
        allocated_bytes: TERABYTE,
        pieces: 0,
        write_bytes_per_second: 0,
        writes_per_second: 0,
        flushes_per_second: 0,
        measured_bytes_per_second: 0.0,
        standby: None,
        standby_lacks: None,
        has_bad_sector: false,
        replacement: None,
        background_replacement: false,
        replacement_lacks: None,
        replacement_failing_seconds: 0.0,
        seeds: Vec::new(),
        abandoned: Vec::new(),
        siblings: None,
        takes_machine: false,
        order: Some(Order {
            use_standbys: true,
            ..Order::default()
        }),
        standby_differs: false,
        standby_must_leave: false,
        home: None,
        standby_home: None,
        job: None,
    };
    ids.map(disk).collect()
}
