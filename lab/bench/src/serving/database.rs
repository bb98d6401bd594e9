//! PostgreSQL under pgbench, on a Tidewater disk and on the bare drive.
//!
//! An emulated VM would measure the emulator. So the disk is mounted on the host, through nbdfuse and a loop device.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use anyhow::{Context, Result, bail, ensure};
use tidewater_rig::{Run, Sandbox, StandbyState, TIMEOUT, wait_until};

use super::{
    Comparison, DISK, HOSTS, Options, is_chosen,
    surroundings::{ALONE, ASYNC_STANDBY, MOVING, SYNC_STANDBY, Surroundings},
};
use crate::{
    content::Content,
    guest::{Endpoint, Protocol},
    report::{Figures, Report},
    setup::{Imported, Product, Setup, with_cluster},
    units::MIB,
};

const CLIENTS: [u32; 2] = [1, 8];
/// One unit of pgbench's scale takes 15 MiB. The rest is room for the write-ahead log.
const DISK_BYTES_PER_SCALE: u64 = 200 * MIB;
/// pgbench adds each amount to all of these.
const BALANCES_AGREE: &str = "SELECT count(DISTINCT total) = 1 FROM (\
    SELECT sum(abalance) AS total FROM pgbench_accounts UNION ALL SELECT sum(tbalance) FROM pgbench_tellers UNION ALL \
    SELECT sum(bbalance) FROM pgbench_branches UNION ALL SELECT sum(delta) FROM pgbench_history) AS totals";

/// The transactions a second for each of [`CLIENTS`].
type Rates = Vec<f64>;

pub(crate) fn round(setup: &Setup, options: &Options, report: &mut Report) -> Result<()> {
    let content = Content::full(setup.scaled_mib(options.size_gib * 1024.0), 0);
    let comparison = Comparison {
        setup,
        options,
        content,
    };
    if is_chosen("bare", &options.only) {
        let drive = comparison
            .empty_drives()?
            .first()
            .context("this needs drives in memory")?;
        let rates =
            Database::create(&drive.directory(), &comparison.content)?.measure(options.seconds)?;
        report.add("bare", figures(&rates, None));
    }
    for state in [MOVING, ASYNC_STANDBY, SYNC_STANDBY] {
        for product in setup.products()? {
            let label = format!("{} {}", product.label, state.name);
            if is_chosen(&label, &options.only) {
                let [alone, rates] = on_tidewater(&comparison, &product, state)?;
                report.add(&label, figures(&rates, Some(&alone)));
            }
        }
    }
    Ok(())
}

fn figures(rates: &Rates, alone: Option<&Rates>) -> Figures {
    let mut figures = Figures::default();
    for (row, clients) in CLIENTS.iter().enumerate() {
        figures.merit(format!("clients_{clients}_tps"), rates[row]);
        let before = alone.map_or(f64::NAN, |it| it[row]);
        figures.merit(format!("clients_{clients}_tps_{}", ALONE.name), before);
        figures.merit(format!("clients_{clients}_share"), rates[row] / before);
    }
    figures
}

/// Returns the rates of one database while its disk has no replica, and then in `state`.
fn on_tidewater(
    comparison: &Comparison,
    product: &Product,
    state: Surroundings,
) -> Result<[Rates; 2]> {
    let Comparison {
        options, content, ..
    } = comparison;
    let builder = product.on_drives(options.link_mbit, &HOSTS[..2], comparison.empty_drives()?);
    with_cluster(builder.nbd_sockets(true), |cluster| {
        if !options.shared_processors && !product.label.contains('u') {
            super::surroundings::separate_processors(cluster, &HOSTS[..2])?;
        }
        let disk = Imported::new(cluster, DISK, HOSTS[0], content)?;
        let Endpoint::Nbd { uri, .. } = disk.following(Protocol::NbdSocket)?.endpoint else {
            bail!("the disk has no NBD export");
        };
        let sandbox = Sandbox::new(&comparison.setup.dir)?;
        let (file, mounted) = (sandbox.path("fuse/nbd"), sandbox.path("mounted"));
        fs::create_dir(sandbox.path("fuse"))?;
        fs::create_dir(&mounted)?;
        let _fuse = sandbox.spawn(
            "nbdfuse",
            Command::new("nbdfuse").arg("-C1").arg(&file).arg(uri),
        )?;
        wait_until("nbdfuse", TIMEOUT, || Ok(file.exists()))?;
        let lazy = "-Enodiscard,lazy_itable_init=0,lazy_journal_init=0";
        Command::new("mkfs.ext4")
            .args(["-qF", "-b4096", lazy])
            .arg(&file)
            .run()?;
        let measured = while_mounted(&file, &mounted, || {
            let database = Database::create(&mounted, content)?;
            let alone = database.measure(options.seconds)?;
            state.arrange(cluster, Protocol::NbdSocket)?;
            Ok([
                alone,
                state.around(cluster, || database.measure(options.seconds))?,
            ])
        })?;
        while_mounted(&file, &mounted, || Database::start(&mounted)?.check())?;
        if state.standby.is_some() {
            (cluster.cli()).wait_for_standby(DISK, StandbyState::Current)?;
            cluster.cli().run(&["disk", "verify", DISK])?;
        }
        Command::new("umount")
            .arg("--lazy")
            .arg(sandbox.path("fuse"))
            .run()?;
        Ok(measured)
    })
}

/// Nothing of the file system stays in a cache from one call to the next.
fn while_mounted<T>(file: &Path, directory: &Path, work: impl FnOnce() -> Result<T>) -> Result<T> {
    let device = Command::new("losetup")
        .args(["--find", "--show", "--direct-io=on"])
        .arg(file)
        .run()?;
    let mounted = Command::new("mount")
        .arg(device.trim())
        .arg(directory)
        .run();
    // A device that is in use goes when its last user does.
    Command::new("losetup")
        .args(["--detach", device.trim()])
        .run()?;
    mounted?;
    let result = work();
    // Another mount namespace may have copied the mount, and unmounting would then write nothing back.
    let result = Command::new("mount")
        .arg("-oremount,ro")
        .arg(directory)
        .run()
        .and(result);
    Command::new("umount").arg(directory).run().and(result)
}

/// A running server, with its files and its socket in this directory.
struct Database(PathBuf);

impl Database {
    fn create(parent: &Path, disk: &Content) -> Result<Self> {
        // The server refuses to run as root.
        let data = parent.join("postgres");
        Command::new("install")
            .args(["-d", "-onobody"])
            .arg(&data)
            .run()?;
        program("initdb", &data)?.arg("--data-checksums").run()?;
        let database = Self::start(parent)?;
        let scale = (disk.size_bytes / DISK_BYTES_PER_SCALE).max(1);
        program("pgbench", &data)?
            .args(["-i", &format!("-s{scale}")])
            .run()?;
        program("psql", &data)?.arg("-cCHECKPOINT").run()?;
        // The first change of each page logs all of it.
        database.rate(8, 5).map(|_| database)
    }

    fn start(parent: &Path) -> Result<Self> {
        let data = parent.join("postgres");
        let settings = format!(
            "-k {} -c listen_addresses= -c shared_buffers=1GB",
            data.display()
        );
        let log = data.join("server.log");
        (program("pg_ctl", &data)?
            .args(["start", "-o", &settings, "-l"])
            .arg(&log)
            .run())
        .with_context(|| fs::read_to_string(&log).unwrap_or_default())?;
        Ok(Self(data))
    }

    fn measure(&self, seconds: u64) -> Result<Rates> {
        CLIENTS
            .iter()
            .map(|clients| self.rate(*clients, seconds))
            .collect()
    }

    fn rate(&self, clients: u32, seconds: u64) -> Result<f64> {
        let load = [
            format!("-c{clients}"),
            format!("-j{clients}"),
            format!("-T{seconds}"),
        ];
        let printed = program("pgbench", &self.0)?
            .args(["-n", "-Mprepared"])
            .args(load)
            .run()?;
        let rate = printed
            .split("tps = ")
            .nth(1)
            .and_then(|it| it.split(' ').next());
        Ok(rate.context("pgbench gave no rate")?.parse()?)
    }

    /// Reads every table, which checks each page's checksum too.
    fn check(&self) -> Result<()> {
        let answer = program("psql", &self.0)?
            .args(["-Atc", BALANCES_AGREE])
            .run()?;
        ensure!(answer.trim() == "t", "the database's balances do not agree");
        Ok(())
    }
}

impl Drop for Database {
    fn drop(&mut self) {
        if let Err(error) = program("pg_ctl", &self.0).and_then(|mut it| it.arg("stop").run()) {
            eprintln!("cannot stop PostgreSQL: {error}");
        }
    }
}

fn program(name: &str, data: &Path) -> Result<Command> {
    let programs = Command::new("pg_config")
        .arg("--bindir")
        .run()
        .context("PostgreSQL is not installed")?;
    let mut command = Command::new("setpriv");
    command.args(["--reuid=nobody", "--regid=nogroup", "--clear-groups"]);
    command
        .arg(Path::new(programs.trim()).join(name))
        .current_dir("/");
    command
        .env("PGDATA", data)
        .env("PGHOST", data)
        .env("PGDATABASE", "postgres");
    Ok(command)
}
