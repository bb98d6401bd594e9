//! What a crash at 90% of a move costs, found by comparison with the same move undisturbed.
//!
//! The guest writes until 90%, and on through a destination's absence, so the two moves
//! differ only by the crash and by what the guest wrote meanwhile.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidewater_rig::{Cluster, FileSystem, MoveState, Node, PowerLoss, Usage, image, wait_for};

use crate::{
    content::{Content, Layout},
    guest::{Guest, Job},
    report::{Figures, Report},
    setup::{Imported, Setup, with_cluster},
    units::{GIB, MIB, mib, now, sleep},
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// The disk's data. The bound on reading says nothing unless this is well over 4 GiB
    #[arg(long, default_value_t = 8192.0)]
    allocated_mib: f64,
    /// The disk's size; data is scattered in it [default: the disk is full]
    #[arg(long)]
    size_gib: Option<f64>,
    /// Uniform random 4 KiB writes
    #[arg(long, default_value_t = 20)]
    guest_mb_s: u64,
    #[arg(long, default_value_t = 2500)]
    link_mbit: u64,
    /// How long the victim stays down
    #[arg(long, default_value_t = 2.0)]
    down_seconds: f64,
    /// Only the crashes whose names contain this, such as `power` or `source`
    #[arg(long, default_value = "")]
    crash: String,
}

#[derive(Clone, Copy, Debug)]
struct Crash {
    victim: &'static str,
    power: Option<PowerLoss>,
}

/// The measurements of one move. All except the bytes on the wire are counted from 90% of the move
/// onwards.
#[derive(Debug)]
struct Cost {
    wire_bytes: u64,
    read_bytes: u64,
    /// From the victim's return.
    seconds: f64,
    /// In the 5 s before the crash, and until the victim's return.
    guest_bytes: u64,
}

const LONG: Duration = Duration::from_hours(1);

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let allocated_mib = setup.scaled_mib(options.allocated_mib);
    let size_mib = options
        .size_gib
        .map_or(allocated_mib, |gib| setup.scaled_mib(gib * 1024.0));
    let content = Content::new(size_mib, allocated_mib, Layout::Scattered, 0);
    let seed = fastrand::u64(..);
    eprintln!("seed of partial power cuts: {seed}");
    let kinds = [
        ("kill", None),
        ("power", Some(PowerLoss::Total)),
        ("partial-power", Some(PowerLoss::Partial { seed })),
    ];
    for product in setup.products()? {
        let run = |crash| {
            let builder = product
                .cluster(options.link_mbit)
                .hosts(["source", "destination"]);
            let builder =
                builder.file_systems(FileSystem::Ext4, 2 * allocated_mib * MIB + 16 * GIB);
            with_cluster(builder, |cluster| {
                interrupted_move(cluster, options, &content, crash)
            })
        };
        let undisturbed = run(None)?;
        for victim in ["source", "destination"] {
            for (kind, power) in kinds {
                let name = format!("{kind} {victim}");
                if name.contains(&options.crash) {
                    let cost = run(Some(Crash { victim, power })).context(name.clone())?;
                    report.add(
                        &format!("{} {name}", product.label),
                        cost.beyond(&undisturbed),
                    );
                }
            }
        }
    }
    Ok(())
}

impl Cost {
    fn beyond(&self, undisturbed: &Self) -> Figures {
        let resent_mib = mib(self.wire_bytes) - mib(undisturbed.wire_bytes);
        let read_mib = mib(self.read_bytes) - mib(undisturbed.read_bytes);
        let resent_bound_mib = mib(self.guest_bytes + 128 * MIB);
        let read_bound_mib = resent_bound_mib + mib(4 * GIB);
        let mut figures = Figures::default();
        figures.cost("resent_mib", resent_mib);
        figures.cost("resent_bound_mib", resent_bound_mib);
        figures.cost("resent_over_bound", resent_mib / resent_bound_mib);
        figures.cost("read_mib", read_mib);
        figures.cost("read_bound_mib", read_bound_mib);
        figures.cost("read_over_bound", read_mib / read_bound_mib);
        figures.cost("time_from_return_s", self.seconds);
        figures.cost("time_undisturbed_s", undisturbed.seconds);
        figures
    }
}

fn interrupted_move(
    cluster: &Cluster,
    options: &Options,
    content: &Content,
    crash: Option<Crash>,
) -> Result<Cost> {
    let disk = Imported::new(cluster, "disk", "source", content)?;
    let job = Job::new("randwrite", "4k", 16).with("norandommap", 1);
    let job = job.with("rate", options.guest_mb_s * 1_000_000);
    let mut guest = Guest::recorded(cluster.sandbox(), &disk.own_copy()?, &job, content)?;
    sleep(2.0);

    let source = cluster.node("source");
    let destination = cluster.node("destination");
    let victim = cluster.node(crash.map_or("destination", |crash| crash.victim));
    // Its counters run on through the crash.
    let survivor = if victim.name() == "source" {
        destination
    } else {
        source
    };
    let wire_bytes = || {
        survivor
            .place()
            .traffic()
            .map(|t| t.sent_bytes + t.received_bytes)
    };
    let cli = cluster.cli();
    let data_bytes = content.allocated_bytes();
    // The move is held, so that it cannot complete before the crash.
    let id = cli
        .move_start("disk", &["--to", "destination", "--hold"])?
        .id;
    let give_up = now() + LONG.as_secs_f64();
    while wire_bytes()? < data_bytes / 10 * 9
        || cli.move_show(&id)?.bytes_remaining > data_bytes / 10
    {
        cluster.ensure_no_crash()?;
        ensure!(now() < give_up, "the move never got to 90%");
        sleep(0.01);
    }

    let mut before = [survivor.usage()?, victim.usage()?];
    // fio can't reconnect, and would leave no record if it were cut off.
    if victim.name() == "source" {
        guest.drain()?;
    }
    let crashed = now();
    if let Some(crash) = crash {
        crash.strike(victim)?;
        sleep(options.down_seconds);
        victim.start()?;
        before[1] = Usage::default();
    }
    let returned = now();
    guest.stop()?;
    cli.move_complete(&id, &[])?;
    let job = wait_for("the move to end", LONG, || {
        let job = cli.move_show(&id)?;
        ensure!(
            job.state.is_final() || cluster.ensure_no_crash().is_err(),
            "{job:?}"
        );
        Ok(job)
    })?;
    let seconds = now() - returned;
    ensure!(
        job.state == MoveState::Completed,
        "the move did not complete: {job:?}"
    );
    let read_bytes = bytes_read(&before[0], survivor)? + bytes_read(&before[1], victim)?;
    let wire_bytes = wire_bytes()?;

    let record = guest.finish()?;
    let moved = disk.owners_image()?;
    image::ensure_identical(&disk.path, &moved).context("WRONG DATA")?;
    // This guest never flushes, so a source that lost power may have lost any of its writes.
    if crash.is_none_or(|crash| crash.victim != "source" || crash.power.is_none()) {
        record.ledger.check(content, &moved)?;
    }
    let guest_bytes = record.timeline.bytes(&(crashed - 5.0..returned));
    Ok(Cost {
        wire_bytes,
        read_bytes,
        seconds,
        guest_bytes,
    })
}

impl Crash {
    fn strike(self, victim: &Node) -> Result<()> {
        if let Some(loss) = self.power {
            victim.cut_power(loss)?;
        }
        victim.kill();
        Ok(())
    }
}

/// Neither of the kernel's counters of reads sees everything: one misses the page cache, and the
/// other misses io_uring.
fn bytes_read(before: &Usage, node: &Node) -> Result<u64> {
    let after = node.usage()?;
    let from_storage = after.storage_read_bytes - before.storage_read_bytes;
    Ok(from_storage.max(after.syscall_read_bytes - before.syscall_read_bytes))
}
