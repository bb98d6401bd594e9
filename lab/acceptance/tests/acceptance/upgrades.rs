//! A cluster is upgraded from the previous version, which `scripts/build-previous` builds.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tidewater_acceptance::{Guest, Layout, Pattern, Writing};
use tidewater_rig::{
    Builder, Cluster, Move, MoveState, Node, Role, StandbyState, Store, TIMEOUT, built_binary,
    image, previous_binary, wait_for,
};
use tidewater_version::Version;

use crate::compression::{DISK_BYTES, import_log};
use crate::harness::{ClusterExt, GIB, MIB, run_scenario, words};

const NEW: u32 = Version::CURRENT.0;
const OLD: u32 = NEW - 1;

/// Describes a cluster of the previous version, with `ash` and `birch` in one rack, and `cedar` and
/// `dogwood` in another.
fn old_cluster() -> Result<Builder> {
    Ok(Cluster::builder(previous_binary()?)
        .host("ash", "north")
        .host("birch", "north")
        .host("cedar", "south")
        .host("dogwood", "south"))
}

fn binary(version: u32) -> Result<PathBuf> {
    match version {
        OLD => previous_binary(),
        _ => built_binary(),
    }
}

/// Restarts a node with `version`, and waits until the cluster shows that version for it.
fn run_as(cluster: &Cluster, node: &Node, version: u32) -> Result<()> {
    println!("{} changes to version {version}", node.name());
    if node.is_running() {
        ensure!(node.stop()?.success());
    }
    node.install(&binary(version)?);
    node.start()?;
    let (list, name) = match node.role() {
        Role::Controller => ("controllers", node.listen_address().to_string()),
        _ => ("hosts", node.name().to_owned()),
    };
    wait_for("the new version to be shown", TIMEOUT, || {
        let status = cluster.operate("upgrade status")?;
        let mut daemons = status[list].as_array().into_iter().flatten();
        ensure!(
            daemons.any(|daemon| daemon["name"] == name && daemon["version"] == version),
            "{status}"
        );
        Ok(())
    })?;
    cluster.wait_until_up()
}

/// Starts a node with the previous version, which must fail. Returns the last line that it logged.
fn refusal_of_old(node: &Node) -> Result<String> {
    node.install(&previous_binary()?);
    node.start()?;
    let status = wait_for("the old version to give up", TIMEOUT, || {
        node.exit_status().context("it is still running")
    })?;
    ensure!(status.code() == Some(1), "{status}");
    node.kill();
    Ok(node.log()?.lines().last().unwrap_or_default().to_owned())
}

fn leader(cluster: &Cluster) -> Result<&Node> {
    let address = cluster.operate("status")?["leader"].clone();
    let mut controllers = cluster.with_role(Role::Controller);
    (controllers.find(|node| address == node.listen_address().to_string())).context("none leads")
}

fn followers(cluster: &Cluster) -> Result<Vec<&Node>> {
    let leader = leader(cluster)?.name();
    let controllers = cluster.with_role(Role::Controller);
    Ok(controllers.filter(|node| node.name() != leader).collect())
}

/// The guests of a cluster, each of which writes all the time, by the name of its disk.
struct Guests<'a> {
    cluster: &'a Cluster,
    running: BTreeMap<String, (Guest, Writing)>,
}

impl Guests<'_> {
    /// Creates a disk on `owner`, and starts a guest that reaches it through the host `through`.
    fn start(&mut self, disk: &str, owner: &str, through: &str, pattern: Pattern) -> Result<()> {
        self.cluster.cli().disk_create(disk, GIB, owner)?;
        let uri = (self.cluster).guest_uri(&self.cluster.node(through).follow_uri(disk), disk)?;
        let guest = Guest::install(Layout::scattered(GIB, 2 * MIB), &uri)?;
        let writing = guest.start_reconnecting(&uri, pattern)?;
        self.running.insert(disk.to_owned(), (guest, writing));
        Ok(())
    }

    /// Checks that every guest is served, and that both versions of the command line can use every
    /// controller.
    fn ensure_all_is_well(&mut self) -> Result<()> {
        for (_, writing) in self.running.values_mut() {
            writing.wait_for_more()?;
        }
        for controller in self.cluster.with_role(Role::Controller) {
            for version in [OLD, NEW] {
                let cli = self.cluster.cli().with_binary(&binary(version)?);
                let cli = cli.through(controller.listen_address());
                for line in ["host list", "disk list", "evacuation list", "alerts"] {
                    cli.json::<Value>(&words(line))?;
                }
            }
        }
        self.cluster.ensure_no_crash()
    }

    /// Stops the guests, and checks every sector of each disk's owner and standby.
    fn stop_and_verify(self) -> Result<()> {
        let Self { cluster, running } = self;
        let mut stopped = Vec::new();
        for (disk, (guest, writing)) in running {
            writing.stop()?;
            stopped.push((disk, guest));
        }
        for (disk, guest) in stopped {
            let uri = |host: &str| cluster.guest_uri(&cluster.node(host).copy_uri(&disk), &disk);
            let shown = cluster.cli().disk(&disk)?;
            guest.verify(&uri(&shown.owner)?)?;
            if let Some(standby) = shown.standby {
                let uri = uri(&standby.host)?;
                wait_for("the standby to have it all", TIMEOUT, || guest.verify(&uri))?;
            }
        }
        Ok(())
    }
}

/// Lets a held move hand over.
fn complete(cluster: &Cluster, job: &Move) -> Result<()> {
    cluster.cli().move_complete(&job.id, &["--wait"])?;
    Ok(())
}

/// Moves compressible data from a new agent to an old one, which cannot decode zstd.
fn ensure_no_zstd_is_sent(cluster: &Cluster, new: &str, old: Option<&str>) -> Result<()> {
    let old = old.context("there is no old destination")?;
    let source = import_log(cluster, new)?;
    let job = cluster.cli().move_start("log", &["--to", old])?;
    let job = wait_for("the move to end", TIMEOUT, || {
        let job = cluster.cli().move_show(&job.id)?;
        ensure!(job.state.is_final() || has_met_unknown_frame(cluster.node(old))?);
        Ok(job)
    })?;
    ensure!(
        job.state == MoveState::Completed,
        "{old} was sent a new message"
    );
    ensure!(job.bytes_sent > DISK_BYTES / 2, "{job:?}");
    image::ensure_identical(&source, &cluster.image("log", old)?)
}

fn has_met_unknown_frame(node: &Node) -> Result<bool> {
    Ok(node.log()?.contains("cannot be decoded"))
}

/// Asks for a feature of the new version, whose records an old controller cannot read.
fn ensure_preparing_is_refused(cluster: &Cluster) -> Result<()> {
    let cli = cluster.cli().with_binary(&built_binary()?);
    let result = cli.run(&words("evacuate --host birch --prepare"));
    let refusal = result.err().context("a new feature was used too early")?;
    ensure!(
        refusal.is_refusal() && refusal.message.contains("finish"),
        refusal
    );
    // An old leader does not know the call at all.
    let backup = cli.run(&words("backup begin sync --name early"));
    ensure!(backup.is_err_and(|error| error.is_refusal()));
    Ok(())
}

#[test]
fn a_cluster_is_upgraded_daemon_by_daemon_during_an_evacuation() -> Result<()> {
    let builder = (old_cluster()?.tls(true).controllers(3))
        .store(Store::Etcd { members: 3 })
        .args(
            Role::Agent,
            &words("--uplink 20MB --lanes-above 1KB --compression-cpus 2"),
        );
    run_scenario(builder, |cluster| {
        let cli = cluster.cli();
        let mut guests = Guests {
            cluster,
            running: BTreeMap::new(),
        };
        let patterns = [Pattern::Random, Pattern::FlushHeavy, Pattern::Overlapping];
        for (index, pattern) in (0..6).zip(patterns.into_iter().cycle()) {
            let through = ["ash", "dogwood"][index % 2];
            guests.start(&format!("leaving-{index}"), "ash", through, pattern)?;
        }
        guests.start("async", "cedar", "birch", Pattern::FlushHeavy)?;
        guests.start("sync", "birch", "cedar", Pattern::FlushHeavy)?;
        cli.standby_add("async", &["--to", "birch"])?;
        cli.standby_add("sync", &["--to", "dogwood", "--sync"])?;
        cli.wait_for_standby("sync", StandbyState::Current)?;

        // The moves are held, so that each step below can hand one over.
        let id = cli.evacuate(&words("--host ash --hold --all-at-once"))?.id;
        let held = wait_for("every move to have a destination", TIMEOUT, || {
            let moves = cli.moves()?;
            let admitted = moves.iter().filter(|job| job.state != MoveState::Queued);
            ensure!(admitted.count() == 6, "{moves:?}");
            Ok(moves)
        })?;
        let moves_to = |host| held.iter().filter(move |job| job.to == host).count();
        let least_used = held.iter().min_by_key(|job| moves_to(job.to.clone()));
        let early = cluster.node(
            least_used
                .and_then(|job| job.to.as_deref())
                .context("none moves")?,
        );
        let (to_early, to_others): (Vec<_>, Vec<_>) =
            (held.iter()).partition(|job| job.to.as_deref() == Some(early.name()));
        let (mut to_early, mut to_others) = (to_early.into_iter(), to_others.into_iter());
        let too_few = "the moves have too few destinations";

        // An old leader has a new follower and a new agent. An old agent hands over to the new one.
        let old_leader = leader(cluster)?;
        let [first, second] = followers(cluster)?[..] else {
            anyhow::bail!("there are not two followers")
        };
        run_as(cluster, first, NEW)?;
        run_as(cluster, early, NEW)?;
        complete(cluster, to_early.next().context(too_few)?)?;
        ensure_no_zstd_is_sent(cluster, early.name(), to_others.as_slice()[0].to.as_deref())?;
        ensure_preparing_is_refused(cluster)?;
        guests.ensure_all_is_well()?;

        // A new leader has an old follower, because one controller has gone back.
        run_as(cluster, second, NEW)?;
        run_as(cluster, old_leader, NEW)?;
        let undone = followers(cluster)?[0];
        run_as(cluster, undone, OLD)?;
        ensure_preparing_is_refused(cluster)?;
        complete(cluster, to_others.next().context(too_few)?)?;
        guests.ensure_all_is_well()?;

        // The source crashes, and the new version recovers its logs. It hands over to an old agent.
        cluster.node("ash").kill();
        run_as(cluster, cluster.node("ash"), NEW)?;
        complete(cluster, to_others.next().context(too_few)?)?;
        guests.ensure_all_is_well()?;

        for host in ["birch", "cedar", "dogwood"] {
            if host != early.name() {
                let refusal = cluster.refusal("upgrade finish")?;
                ensure!(refusal.contains(host), "{refusal}");
                run_as(cluster, cluster.node(host), NEW)?;
                guests.ensure_all_is_well()?;
            }
        }
        let refusal = cluster.refusal("upgrade finish")?;
        ensure!(refusal.contains(&undone.listen_address().to_string()));
        run_as(cluster, undone, NEW)?;
        ensure!(cluster.operate("upgrade finish")?["cluster_version"] == NEW);
        ensure!((cli.hosts()?.iter()).all(|host| host.other["protocol_version"] == NEW));

        for job in to_early.chain(to_others) {
            complete(cluster, job)?;
        }
        cluster.operate(&format!("evacuation show {id} --wait"))?;
        ensure!((cli.moves()?.iter()).all(|job| job.state == MoveState::Completed));
        let prepared = cli
            .with_binary(&built_binary()?)
            .evacuate(&words("--host birch --prepare"))?;
        cluster.operate(&format!("evacuation cancel {}", prepared.id))?;
        let backup = words("backup begin sync --name first");
        cli.with_binary(&built_binary()?).run(&backup)?;
        guests.ensure_all_is_well()?;
        guests.stop_and_verify()?;
        for node in cluster.nodes() {
            ensure!(!has_met_unknown_frame(node)?, "see {}", node.name());
        }

        undone.stop()?;
        let refusal = refusal_of_old(undone)?;
        ensure!(refusal.contains("It has missed an upgrade"), "{refusal}");
        Ok(())
    })
}

#[test]
fn each_host_may_be_evacuated_upgraded_and_given_its_disks_back() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let mut guests = Guests {
            cluster,
            running: BTreeMap::new(),
        };
        guests.start("plain", "ash", "dogwood", Pattern::Overlapping)?;
        guests.start("protected", "ash", "dogwood", Pattern::FlushHeavy)?;
        guests.start("other", "birch", "dogwood", Pattern::Random)?;
        cluster.cli().standby_add("protected", &["--to", "cedar"])?;
        (cluster.cli()).wait_for_standby("protected", StandbyState::Current)?;
        let placement = || -> Result<Vec<_>> {
            let disks = cluster.cli().disks()?.into_iter();
            Ok(Vec::from_iter(disks.map(|disk| {
                (disk.name, disk.owner, disk.standby.map(|it| it.host))
            })))
        };
        let before = placement()?;

        run_as(cluster, leader(cluster)?, NEW)?;
        for host in ["ash", "birch", "cedar", "dogwood"] {
            let id = cluster.cli().evacuate(&["--host", host, "--wait"])?.id;
            run_as(cluster, cluster.node(host), NEW)?;
            cluster.operate(&format!("evacuation return {id} --wait"))?;
            assert_eq!(placement()?, before, "after {host} was upgraded");
            guests.ensure_all_is_well()?;
        }
        cluster.operate("upgrade finish")?;
        guests.stop_and_verify()
    })
}

/// Returns the size of everything under `directory`, and when it was last written.
fn describe_files(directory: &Path) -> Result<BTreeMap<PathBuf, String>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let metadata = entry.metadata()?;
        if metadata.is_dir() {
            files.append(&mut describe_files(&entry.path())?);
        }
        let description = format!("{} bytes, {:?}", metadata.len(), metadata.modified()?);
        files.insert(entry.path(), description);
    }
    Ok(files)
}

/// This needs a previous version whose file format is older.
#[test]
fn a_new_agent_converts_nothing_until_a_controller_has_admitted_it() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let (ash, controller) = (cluster.node("ash"), leader(cluster)?);
        let guest = cluster.small_disk("db", "ash")?;
        controller.kill();
        ash.stop()?;
        ash.install(&built_binary()?);
        ash.start()?;
        wait_for("the agent to miss its controller", TIMEOUT, || {
            let log = ash.log()?;
            let last = log.lines().last().unwrap_or_default();
            ensure!(
                last.contains("WARN") && last.contains("a controller"),
                "{log}"
            );
            Ok(())
        })?;

        ensure!(ash.stop()?.success());
        controller.start()?;
        run_as(cluster, ash, OLD)?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}

/// This needs a previous version whose file format is older.
#[test]
fn an_old_agent_refuses_files_that_a_new_one_has_used_and_changes_none() -> Result<()> {
    run_scenario(old_cluster()?, |cluster| {
        let ash = cluster.node("ash");
        let guest = cluster.small_disk("db", "ash")?;
        cluster.cli().standby_add("db", &["--to", "cedar"])?;
        cluster.small_disk("other", "cedar")?;
        cluster.cli().standby_add("other", &["--to", "ash"])?;
        (cluster.cli()).wait_for_standby("other", StandbyState::Current)?;
        let mut writing = guest.start_reconnecting(&ash.follow_uri("db"), Pattern::Overlapping)?;
        ash.kill();
        run_as(cluster, ash, NEW)?;
        writing.wait_for_more()?;
        ash.kill();
        writing.stop()?;

        let before = describe_files(&ash.data_dir())?;
        let refusal = refusal_of_old(ash)?;
        ensure!(refusal.contains("run that version again"), "{refusal}");
        ensure!(describe_files(&ash.data_dir())? == before);

        // Without the file that marks the whole directory, each copy is still refused by itself.
        let copies = ash.data_dir().join("copies");
        let before = describe_files(&copies)?;
        fs::remove_file(ash.data_dir().join("host"))?;
        run_as(cluster, ash, OLD)?;
        wait_for("both copies to be refused", TIMEOUT, || {
            let alerts = cluster.cli().alerts()?;
            let is_refused = |disk: &str| {
                let mut of_disk = alerts.iter().filter(|it| it.disk.as_deref() == Some(disk));
                of_disk.any(|alert| alert.message.contains("run that version again"))
            };
            ensure!(is_refused("db") && is_refused("other"), "{alerts:?}");
            Ok(())
        })?;
        ash.stop()?;
        let after = describe_files(&copies)?;
        ensure!(after == before, "{before:#?} became {after:#?}");

        run_as(cluster, ash, NEW)?;
        (cluster.cli()).wait_for_standby("other", StandbyState::Current)?;
        cluster.cli().disk_verify("other")?;
        cluster.ensure_owner("db", "ash", &guest)
    })
}
