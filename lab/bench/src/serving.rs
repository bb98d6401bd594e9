//! How fast guests are served: beside QEMU, and while their disk is mirrored.

use anyhow::{Context, Result};
use tidewater_rig::{Cluster, MoveState, Network, Sandbox, StandbyState};

use crate::{
    content::{Content, Layout},
    fio::{Guest, Job, Totals},
    qemu::Daemon,
    report::{Figures, Report},
    setup::{Imported, Product, Setup, with_cluster},
    units::highest,
};

#[derive(Debug, clap::Args)]
pub(crate) struct Options {
    /// How long each pattern runs
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// Only the patterns whose names contain this, such as `write_d32`
    #[arg(long, default_value = "")]
    pattern: String,
    /// For `mirroring`: only the states whose names contain this, such as `held`
    #[arg(long, default_value = "")]
    state: String,
}

struct Pattern {
    name: &'static str,
    /// The direction of the requests, as fio's totals name it.
    direction: &'static str,
    job: Job,
}

#[derive(Clone, Copy, Debug)]
enum Mirrored {
    Not,
    HeldMove,
    Standby(&'static [&'static str]),
}

impl Options {
    fn patterns(&self) -> Vec<Pattern> {
        let all = [
            ("write_d1", "write", Job::new("randwrite", "4k", 1)),
            ("write_d32", "write", Job::new("randwrite", "4k", 32)),
            ("flush_heavy", "write", Job::flush_heavy()),
            ("read_d1", "read", Job::new("randread", "4k", 1)),
            ("read_d32", "read", Job::new("randread", "4k", 32)),
        ];
        let chosen = all
            .into_iter()
            .filter(|(name, ..)| name.contains(&self.pattern));
        chosen
            .map(|(name, direction, job)| Pattern {
                name,
                direction,
                job,
            })
            .collect()
    }
}

/// Compares Tidewater with QEMU, both going through the page cache. Each pattern gets a new, full
/// disk that is not cached.
pub(crate) fn against_qemu(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let patterns = options.patterns();
    let content = Content::full(setup.scaled_mib(1024.0), 0);
    let mut columns = Vec::new();
    for engine in ["threads", "io_uring"] {
        let totals = patterns.iter().map(|pattern| {
            let sandbox = Sandbox::new(&setup.dir)?;
            let network = Network::bridged()?;
            let image = sandbox.path("image");
            let place = network.add(0)?;
            content.write(&image)?;
            let file_options = format!("cache.direct=off,aio={engine}");
            sandbox.explain(
                Daemon::start(&sandbox, &place, 0, &image, &file_options).and_then(|daemon| {
                    Guest::measure(
                        &sandbox,
                        &daemon.attachment(),
                        &pattern.job,
                        options.seconds,
                    )
                }),
            )
        });
        columns.push((
            format!("qemu-{engine}"),
            totals.collect::<Result<Vec<_>>>()?,
        ));
    }
    let rivals = columns.len();
    for product in setup.products()? {
        let measure = |pattern| serve(&product, &content, Mirrored::Not, pattern, options);
        columns.push((
            product.label.clone(),
            patterns.iter().map(measure).collect::<Result<_>>()?,
        ));
    }
    compare(&patterns, &columns, rivals, "best_qemu", report);
    Ok(())
}

/// Measures what mirroring costs a guest. It runs only writes, since reads of a nearly empty disk
/// measure nothing.
pub(crate) fn while_mirrored(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let mut patterns = options.patterns();
    patterns.retain(|pattern| pattern.direction == "write");
    let content = Content::new(
        setup.scaled_mib(f64::from(2 << 20)),
        64,
        Layout::Scattered,
        0,
    );
    let states = [
        ("alone", Mirrored::Not),
        ("held move", Mirrored::HeldMove),
        ("async standby", Mirrored::Standby(&[])),
        ("sync standby", Mirrored::Standby(&["--sync"])),
    ];
    for product in setup.products()? {
        let mut columns = Vec::new();
        for (name, state) in states
            .into_iter()
            .filter(|(name, _)| name.contains(&options.state))
        {
            let totals = patterns
                .iter()
                .map(|p| serve(&product, &content, state, p, options));
            columns.push((
                format!("{} {name}", product.label),
                totals.collect::<Result<_>>()?,
            ));
        }
        let baseline = states
            .iter()
            .map(|(name, _)| *name)
            .find(|name| name.contains(&options.state));
        compare(
            &patterns,
            &columns,
            1,
            baseline.context("no state has that name")?,
            report,
        );
    }
    Ok(())
}

fn serve(
    product: &Product,
    content: &Content,
    state: Mirrored,
    pattern: &Pattern,
    options: &Options,
) -> Result<Totals> {
    with_cluster(product.cluster(0).hosts(["owner", "peer"]), |cluster| {
        let disk = Imported::new(cluster, "disk", "owner", content)?;
        mirror(cluster, state)?;
        Guest::measure(
            cluster.sandbox(),
            &disk.following()?,
            &pattern.job,
            options.seconds,
        )
    })
}

fn mirror(cluster: &Cluster, state: Mirrored) -> Result<()> {
    let cli = cluster.cli();
    match state {
        Mirrored::Not => Ok(()),
        Mirrored::HeldMove => {
            let job = cli.move_start("disk", &["--to", "peer", "--hold"])?;
            cli.wait_for_move(&job.id, MoveState::Ready).map(drop)
        }
        Mirrored::Standby(flags) => {
            cli.standby_add("disk", flags)?;
            cli.wait_for_standby("disk", StandbyState::Current)
                .map(drop)
        }
    }
}

/// Reports each column, and its rates as a share of the best of the first `baselines` columns.
fn compare(
    patterns: &[Pattern],
    columns: &[(String, Vec<Totals>)],
    baselines: usize,
    baseline_name: &str,
    report: &mut Report,
) {
    for (label, column) in columns {
        let mut figures = Figures::default();
        for (row, (pattern, totals)) in patterns.iter().zip(column).enumerate() {
            let Pattern {
                name, direction, ..
            } = pattern;
            let iops = |totals: &Totals| totals.number(&format!("/{direction}/iops"));
            let best = highest(
                columns[..baselines]
                    .iter()
                    .map(|(_, other)| iops(&other[row])),
            );
            figures.merit(format!("{name}_iops"), iops(totals));
            figures.merit(format!("{name}_over_{baseline_name}"), iops(totals) / best);
            for (what, latency) in [
                ("", format!("{direction}/clat_ns")),
                ("_flush", "sync/lat_ns".into()),
            ] {
                for rank in [50, 99] {
                    let nanoseconds =
                        totals.number(&format!("/{latency}/percentile/{rank}.000000"));
                    figures.cost(format!("{name}{what}_p{rank}_us"), nanoseconds / 1e3);
                }
            }
        }
        report.add(label, figures);
    }
}
