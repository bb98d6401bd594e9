//! Plays a described fleet in the scheduler's own model.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::Result;
use tidewater_schedule::{
    Fleet, Forecast, Group, Host, Layout, Limits, Place, Rules, Search, Slot, Stage, Strategy,
    Terms,
};
use tidewater_space::{Account, FillMax, copy_bytes, stale_files_bytes};

use super::Order;
use super::description::{Description, Links, MIB, mib_per_second};
use crate::figures::Figures;

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[command(flatten)]
    order: Order,
    /// How many other strategies the scheduler may try.
    #[arg(long, default_value_t = 200)]
    tries: usize,
    /// The strategy that it begins with.
    #[arg(long, default_value = "usual")]
    strategy: Start,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Start {
    /// The scheduler's own.
    Usual,
    /// The same, but the hosts go rack by rack.
    Racks,
    /// Each disk goes to the emptiest host, patched or not.
    AnyHost,
    /// Each host takes its own disks back as soon as it can.
    OutAndBack,
}

impl Rules for Links {
    fn refusal(&self, layout: &Layout, slot: Slot, host: usize) -> Option<String> {
        let peer = self.clash(slot.group, host, |peer| layout.hosts_of(peer));
        peer.filter(|_| slot.is_owner())
            .map(|peer| format!("is too near the VM number {peer}"))
    }

    fn is_misplaced(&self, _: &Layout, _: Slot) -> bool {
        false
    }
}

/// The fleet as a controller would see it, with the room that agents and their copies take for themselves.
fn fleet_of(description: &Description, links: &Links) -> Fleet {
    let bytes_per_second = |mbit| mib_per_second(mbit) * MIB as f64;
    let hosts = description
        .hosts
        .iter()
        .zip(&links.racks)
        .map(|(host, &rack)| Host {
            rack,
            bytes_per_second: bytes_per_second(host.link_mbit),
            reboot_seconds: host.reboot_s,
            room_bytes: Account::empty(description.usable_bytes(host))
                .room_bytes(FillMax::default())
                .cast_signed(),
            freeing_bytes: 0,
            is_up: true,
            is_open: true,
            stage: Stage::Waiting,
            turn: None,
        });
    let mut fleet = Fleet {
        hosts: hosts.collect(),
        uplinks: description
            .racks
            .iter()
            .map(|it| bytes_per_second(it.uplink_mbit))
            .collect(),
        groups: Vec::new(),
    };
    for (index, vm) in description.vms.iter().enumerate() {
        let space_bytes = vm
            .disks_mib
            .iter()
            .map(|mib| copy_bytes(mib * MIB).cast_signed())
            .sum();
        let data_bytes = (vm.mib() * MIB).cast_signed();
        let files_bytes: u64 = vm
            .disks_mib
            .iter()
            .map(|mib| stale_files_bytes(mib * MIB))
            .sum();
        let places = [links.homes[index]]
            .into_iter()
            .chain(links.standbys[index])
            .map(|host| {
                fleet.hosts[host].room_bytes -= data_bytes + files_bytes.cast_signed();
                Place {
                    residue_bytes: space_bytes - data_bytes - files_bytes.cast_signed(),
                    ..Place::new(host, data_bytes as f64, space_bytes)
                }
            });
        fleet.groups.push(Group {
            places: places.collect(),
            write_bytes_per_second: vm.write_kib_s as f64 * 1024.0,
            can_hand_over: vm.standby_host.is_some(),
            ..Group::default()
        });
    }
    fleet
}

fn play(description: &Description, options: &Options, seed: u64) -> Forecast {
    let (links, order) = (description.links(), options.order);
    let fleet = fleet_of(description, &links);
    let limits = Limits {
        max_out: description.max_hosts_out,
        max_down: order.max_down.unwrap_or(description.max_hosts_out),
        max_out_per_rack: None,
        keep_standbys: !order.move_standbys,
        go_home: order.go_home,
    };
    let mut strategy = Strategy::new(&fleet, limits);
    match options.strategy {
        Start::Usual => {}
        Start::Racks => strategy
            .order
            .sort_by_key(|host| (links.racks[*host], *host)),
        Start::AnyHost => (strategy.detour, strategy.evenness) = (0.0, 10.0),
        Start::OutAndBack => strategy.returns_from = usize::MAX,
    }
    let mut tries = 0..options.tries;
    let mut terms = Terms::from(limits);
    terms.waves.ends.push(order.canary);
    let search = Search::new(&fleet, &links, &terms);
    let (_, forecast) = search.improve(strategy, 0.0, seed, |_| tries.next().is_some());
    forecast
}

pub(super) fn run(options: &Options, seed: u64, figures: &Figures) -> Result<()> {
    println!(
        "| fleet | seconds | after the last host | over the bound | over the best | bytes over the least | over the best | handoffs a VM | third handoffs | fills at the end, % | CPU, s |"
    );
    println!("|{}", " --- |".repeat(11));
    for file in &options.files {
        let mut description = Description::read(file)?;
        options.order.apply(&mut description);
        let started = Instant::now();
        let forecast = play(&description, options, seed);
        let (bound, best) = (&description.lower_bound, description.simulated.best_found);
        let (seconds, mib) = (forecast.seconds, forecast.bytes / MIB as f64);
        let percents = || forecast.fills.iter().map(|fill| 100.0 * fill);
        println!(
            "| {} | {seconds:.1} | {:.1} | {:.2} | {:.2} | {:.2} | {:.2} | {:.2} | {} | {:.0} to {:.0} | {:.2} |",
            description.name,
            seconds
                - forecast
                    .turns
                    .values()
                    .map(|it| it.back_at)
                    .fold(0.0, f64::max),
            seconds / bound.seconds,
            seconds / best.map_or(f64::NAN, |best| best.seconds),
            mib / bound.least_mib_sent as f64,
            mib / best.map_or(f64::NAN, |best| best.mib_sent as f64),
            forecast.handoffs as f64 / description.vms.len() as f64,
            forecast.excess_handoffs,
            percents().fold(f64::MAX, f64::min),
            percents().fold(0.0, f64::max),
            started.elapsed().as_secs_f64(),
        );
        if let Some((host, why)) = forecast.blocked.first_key_value() {
            figures.breach(&format!(
                "{} is stuck: {why:?}",
                description.hosts[*host].name
            ));
        }
    }
    Ok(())
}
