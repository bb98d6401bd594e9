//! Finds the addresses by which the leader tells which controllers and members of etcd go down with this machine.

use std::collections::BTreeSet;
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use tidewater_api::agent::ADDRESSES_MAX;

/// The time between two searches, each of which reads the name of every process. It is a judgement.
pub(super) const INTERVAL: Duration = Duration::from_secs(30);

/// An empty list would say that nothing runs here. A full one says that anything may.
pub(super) fn unknown() -> Vec<IpAddr> {
    vec![Ipv4Addr::UNSPECIFIED.into(); ADDRESSES_MAX]
}

pub(super) fn find() -> Vec<IpAddr> {
    let Ok(all) = if_addrs::get_if_addrs() else {
        return unknown();
    };
    let reachable = all
        .into_iter()
        .filter(|it| !it.is_loopback() && !it.is_link_local());
    let addresses = of_containers()
        .into_iter()
        .chain(reachable.map(|it| it.ip()));
    addresses.take(ADDRESSES_MAX).collect()
}

/// The addresses of the other network namespaces in which etcd or Tidewater runs. An agent that has a namespace of
/// its own does not stand for the whole machine, and finds none.
fn of_containers() -> BTreeSet<IpAddr> {
    let own = network_of("/proc/self".as_ref());
    if own != network_of("/proc/1".as_ref()) {
        return BTreeSet::new();
    }
    let processes = fs::read_dir("/proc").into_iter().flatten().flatten();
    (processes.map(|entry| entry.path()))
        .filter(|it| may_be_seat(it) && network_of(it) != own)
        .flat_map(|process| {
            let read = |name| fs::read_to_string(process.join(name)).unwrap_or_default();
            parse(&read("net/fib_trie"), &read("net/if_inet6"))
        })
        .collect()
}

fn may_be_seat(process: &Path) -> bool {
    let name = fs::read_to_string(process.join("comm")).unwrap_or_default();
    name.starts_with("etcd") || name.starts_with("tidewater")
}

/// A number for the process's network namespace. Unlike `ns/net`, any user may look at this file.
fn network_of(process: &Path) -> Option<u64> {
    Some(fs::metadata(process.join("net/dev")).ok()?.ino())
}

/// The addresses that other machines may reach, among those in a namespace's two tables.
fn parse(fib_trie: &str, if_inet6: &str) -> Vec<IpAddr> {
    let version_4 = (fib_trie
        .split("|--")
        .filter(|leaf| leaf.contains("/32 host LOCAL")))
    .filter_map(|leaf| leaf.split_whitespace().next()?.parse::<Ipv4Addr>().ok())
    .filter(|it| !it.is_loopback() && !it.is_link_local());
    let version_6 = (if_inet6.lines())
        .filter_map(|line| u128::from_str_radix(line.split(' ').next()?, 16).ok())
        .map(Ipv6Addr::from)
        .filter(|it| !it.is_loopback() && !it.is_unicast_link_local());
    version_4
        .map(IpAddr::V4)
        .chain(version_6.map(IpAddr::V6))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_namespaces_own_reachable_addresses_count() {
        let fib_trie = "|-- 10.0.0.0\n /24 link UNICAST\n|-- 10.0.0.2\n /32 host LOCAL\n|-- 127.0.0.1\n /32 host LOCAL";
        let if_inet6 = "fd000000000000000000000000000002 02 40 00 80 eth0\nfe800000000000000000000000000002 02 40 20 80 eth0";
        let expected = ["10.0.0.2", "fd00::2"].map(|it| it.parse::<IpAddr>().unwrap());
        assert_eq!(parse(fib_trie, if_inet6), expected);
    }
}
