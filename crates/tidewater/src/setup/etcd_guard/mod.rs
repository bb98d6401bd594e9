//! `tidewater etcd-guard`, which runs a member of etcd whenever [`Guard`] allows it.

mod lineage;
mod revocations;
mod settings;

use std::ffi::OsString;
use std::future::pending;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;
use std::{env, fs};

use anyhow::{Context, Result, bail, ensure};
use clap::Args;
use rustix::process::{Pid, Signal, kill_process};
use tidewater_registry::{Guard, OwnMember};
use tidewater_transport::Security;
use tokio::process::{Child, Command};

use self::lineage::Lineage;
use self::revocations::RevocationList;
use self::settings::Settings;
use super::system;

/// The file below etcd's data directory that lists the other members, because its settings name only the first ones.
const OTHERS_FILE: &str = "member/tidewater-others";
/// The pause before etcd is started again after a signal has killed it. It is that of the package's units.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// How long etcd has to stop before it is killed. It was seen to hang in that after another member's power cut.
const STOP_TIMEOUT: Duration = Duration::from_secs(8);
/// How often the running member is asked what has changed. It is a judgement.
const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// The members restart at least this far apart after a revocation, so that the others keep their quorum. It is a judgement.
const RESTART_SPACING: Duration = Duration::from_secs(10);
/// The first member also waits until no other has been down for twice this long, and each later one for this much longer.
const RESTART_REST: Duration = Duration::from_secs(2);
/// A member that stays down delays the others' restarts by no more than this, since a revoked key has access meanwhile.
const RESTART_DELAY_MAX: Duration = Duration::from_secs(30);

#[derive(Debug, Args)]
pub(crate) struct EtcdGuard {
    /// The member's data directory
    #[arg(long, env = "ETCD_DATA_DIR", value_name = "DIR")]
    data_dir: PathBuf,
    /// Where the member serves clients
    #[arg(long, env = "ETCD_ADVERTISE_CLIENT_URLS", value_name = "SCHEME://IP:PORT", value_parser = address_in)]
    advertise_client_urls: SocketAddr,
    /// The cluster's first members, as etcd is given them. All must serve clients on the same port
    #[arg(long, env = "ETCD_INITIAL_CLUSTER", value_name = "NAME=SCHEME://IP:PORT,...", required = true,
        value_delimiter = ',', value_parser = address_in)]
    initial_cluster: Vec<SocketAddr>,
    /// etcd's command line
    #[arg(last = true, required = true)]
    command: Vec<OsString>,
}

fn address_in(url: &str) -> Result<SocketAddr, &'static str> {
    let address = url.split_once("://").and_then(|(_, it)| it.parse().ok());
    address.ok_or("give a URL with an IP address and a port, such as https://10.0.0.1:2379")
}

/// Whether a member has written its log in `directory`, which an operator may have made beforehand.
fn has_log(directory: &Path) -> bool {
    match fs::read_dir(directory) {
        Ok(files) => (files.flatten()).any(|it| it.path().extension() == Some("wal".as_ref())),
        Err(error) => error.kind() != ErrorKind::NotFound,
    }
}

/// Returns if the `member` works although it has no log in `directory`. A script between the guard and etcd can change
/// etcd's settings unseen.
async fn until_log_is_missed(directory: &Path, member: &OwnMember) {
    loop {
        let is_working = member
            .entries(&tidewater_controller::revoked_controllers_prefix())
            .await
            .is_some();
        if has_log(directory) {
            return pending().await;
        } else if is_working {
            return;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Fails unless the member has been added and has never run. etcd would let one that has lost its log vote again.
async fn expect_newcomer(guard: &Guard) -> Result<()> {
    match guard.has_run_before().await {
        Some(false) => Ok(()),
        Some(true) => bail!(
            "this member of etcd has lost its data. Bring that back, or remove the member and add it again"
        ),
        None => bail!(
            "this member of etcd has no data, and no other member answers. Start it again once they have a quorum"
        ),
    }
}

/// A leader that is stopped in good order first hands over to another member.
async fn stop_in_order(etcd: &mut Child) -> Result<()> {
    if let Some(pid) = etcd.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
        kill_process(pid, Signal::TERM)?;
    }
    match tokio::time::timeout(STOP_TIMEOUT, etcd.wait()).await {
        Ok(status) => Ok(status.map(drop)?),
        Err(_) => Ok(etcd.kill().await?),
    }
}

impl EtcdGuard {
    /// Runs etcd until it exits by itself, or until `stop`.
    pub(crate) async fn run(
        self,
        security: &Security,
        stop: impl Future<Output = ()>,
    ) -> Result<()> {
        let settings = Settings(&self.command);
        let log = settings.log_directory(&self.data_dir)?;
        let mut stop = pin!(stop);
        let tls = security.store_client_config();
        let own = self.advertise_client_urls;
        let for_peers = self.initial_cluster.iter().find(|it| it.ip() == own.ip());
        let new_guard = || {
            Guard::new(own, &self.others(), tls.clone())
                .with_peer_port(for_peers.map(SocketAddr::port))
        };
        let mut guard = new_guard();
        let (member, lineage) = (OwnMember::new(own, tls.clone()), Lineage(&self.data_dir));
        loop {
            if self.may_have_forgotten(&log) {
                tracing::info!(
                    "etcd starts once the other members have a quorum, or the machines of a majority are up"
                );
                tokio::select! {
                    () = &mut stop => return Ok(()),
                    release = guard.until_safe_to_start() => {
                        lineage.check(&release)?;
                        tracing::info!(?release, "etcd may start");
                    }
                }
            } else if !has_log(&log) && settings.joins() {
                expect_newcomer(&guard).await?;
            }
            let mut etcd = Command::new(&self.command[0]);
            etcd.args(&self.command[1..]);
            let revoked = (security.is_tls())
                .then(|| RevocationList::install(&self.data_dir, settings, &mut etcd));
            let etcd = etcd.spawn();
            let mut etcd =
                etcd.with_context(|| format!("cannot run {}", self.command[0].display()))?;
            tokio::select! {
                biased;
                () = &mut stop => return stop_in_order(&mut etcd).await,
                status = etcd.wait() => {
                    let status = status?;
                    if status.code().is_some() {
                        ensure!(status.success(), "etcd has ended with {status}. Its log says why");
                        return Ok(());
                    }
                    tracing::warn!(%status, "etcd was killed");
                    tokio::time::sleep(RESTART_DELAY).await;
                }
                () = guard.until_in_the_way(|others| self.store_others(others)) => {
                    tracing::warn!("no member has a quorum, so this one restarts together with another");
                    etcd.kill().await?;
                }
                Some(()) = self.until_restart_is_due(revoked, &member, new_guard) => {
                    tracing::info!("etcd restarts, to close the connections of a revoked certificate");
                    stop_in_order(&mut etcd).await?;
                }
                () = until_log_is_missed(&log, &member) => {
                    stop_in_order(&mut etcd).await?;
                    bail!(
                        "etcd does not keep its log in {}, so it would never be held back. Give it ETCD_DATA_DIR or \
                         ETCD_WAL_DIR where its guard sees them too",
                        log.display()
                    );
                }
                never = lineage.keep_current(&member) => match never {},
            }
        }
    }

    /// Keeps the list of `revoked` certificates current. Returns once that has grown, and this member's turn has come.
    async fn until_restart_is_due(
        &self,
        revoked: Option<RevocationList>,
        member: &OwnMember,
        new_guard: impl Fn() -> Guard,
    ) -> Option<()> {
        let mut revoked = revoked?;
        revoked.until_grown(member).await;
        let earlier = self
            .others()
            .into_iter()
            .filter(|it| *it < self.advertise_client_urls);
        let (turn, rest) = earlier.fold(
            (RESTART_SPACING / 2, 2 * RESTART_REST),
            |(turn, rest), _| (turn + RESTART_SPACING, rest + RESTART_REST),
        );
        let guard = new_guard();
        let follow = async {
            loop {
                revoked.until_grown(member).await;
            }
        };
        tokio::select! {
            never = follow => never,
            _ = tokio::time::timeout(turn + RESTART_DELAY_MAX, guard.until_turn(turn, rest)) => Some(()),
        }
    }

    /// A member without a log starts only if it has never voted. Whoever forces a new cluster has given the other
    /// members up.
    fn may_have_forgotten(&self, log: &Path) -> bool {
        let variable = env::var("ETCD_FORCE_NEW_CLUSTER").ok();
        has_log(log) && !Settings(&self.command).is_forced(variable.as_deref())
    }

    /// Where the other members serve clients, as far as this one last knew.
    fn others(&self) -> Vec<SocketAddr> {
        let own = self.advertise_client_urls;
        let stored = fs::read(self.data_dir.join(OTHERS_FILE)).unwrap_or_default();
        serde_json::from_slice(&stored).unwrap_or_else(|_| {
            let first = self.initial_cluster.iter().map(SocketAddr::ip);
            let others = first.filter(|ip| *ip != own.ip());
            others.map(|ip| SocketAddr::new(ip, own.port())).collect()
        })
    }

    fn store_others(&self, others: &[SocketAddr]) {
        let json = serde_json::json!(others).to_string();
        if let Err(error) = system::write_public(&self.data_dir.join(OTHERS_FILE), &json) {
            tracing::warn!(%error, "cannot store the addresses of etcd's other members");
        }
    }
}
