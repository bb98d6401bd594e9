//! Tests of how an agent tells the machine that it runs on from a clone.

use std::fs::{self, File};
use std::os::unix::fs::symlink;

use tempfile::TempDir;
use tidewater_api::agent::AgentId;

type Interface<'a> = (&'a str, &'a [(&'a str, &'a str)]);

const CARD: Interface = ("eth0", &[DEVICE, PERMANENT, ("address", "01")]);
const DEVICE: (&str, &str) = ("device/vendor", "0x8086");
const PERMANENT: (&str, &str) = ("addr_assign_type", "0");

/// Describes a machine that has these files for its network `interfaces`. All have one `/etc/machine-id`.
fn machine_with(interfaces: &[Interface]) -> AgentId {
    let root = TempDir::new().unwrap();
    let write = |path: &str, line: &str| {
        let path = root.path().join(path);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, format!("{line}\n")).unwrap();
    };
    write("etc/machine-id", "abcd");
    for (interface, files) in interfaces {
        for (name, line) in *files {
            let path = format!("sys/class/net/{interface}/{name}");
            match *name {
                "device/subsystem" => symlink(line, root.path().join(path)).unwrap(),
                _ => write(&path, line),
            }
        }
    }
    AgentId::read(root.path(), 1, &File::open("/").unwrap())
}

#[test]
fn a_clone_with_another_network_card_is_another_machine() {
    let original = machine_with(&[CARD]);
    let clone = machine_with(&[("eth0", &[DEVICE, PERMANENT, ("address", "02")])]);

    assert_eq!(original.cards.len(), 1);
    assert!(original.cards.is_disjoint(&clone.cards));
    assert_ne!(original.machine, clone.machine);
}

#[test]
fn a_machine_stays_the_same_when_its_card_joins_a_bond() {
    let assigned = ("addr_assign_type", "3");
    let own = ("bonding_slave/perm_hwaddr", "01");
    let bonded = machine_with(&[("eno1", &[DEVICE, assigned, ("address", "02"), own])]);

    assert_eq!(bonded, machine_with(&[CARD]));
}

#[test]
fn an_interface_that_may_change_by_itself_is_no_network_card() {
    let (address, random) = (("address", "01"), ("addr_assign_type", "1"));
    let usb = ("device/subsystem", "../../bus/usb");
    let function = ("device/physfn/vendor", "0x8086");
    let machine = machine_with(&[
        ("lo", &[PERMANENT, address]),
        ("usb0", &[DEVICE, random, address]),
        ("usb1", &[DEVICE, usb, PERMANENT, address]),
        ("eth0v1", &[function, PERMANENT, address]),
    ]);

    assert!(machine.cards.is_empty());
    assert_eq!(machine, machine_with(&[]));
}

#[test]
fn a_copy_of_the_data_directory_has_another_lock() {
    let (original, copy) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let lock = |data: &TempDir| AgentId::read(data.path(), 1, &File::open(data).unwrap()).lock;

    assert_eq!(lock(&original), lock(&original));
    assert_ne!(lock(&original), lock(&copy));
}
