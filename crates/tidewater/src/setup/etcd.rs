//! Sets up the member of etcd that runs beside each of several controllers.

use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;

use anyhow::{Result, ensure};
use tidewater_join::{Controllers, Grant};
use tidewater_ownership::HostName;
use tidewater_transport::authority::CONTROLLERS_NAME;
use tidewater_transport::{AUTHORITY_FILE, CERTIFICATE_FILE, KEY_FILE};

use super::system;

const SETTINGS: &str = "/etc/default/etcd";
/// etcd shows its controller's certificate, of which it has a copy here.
pub(super) const CREDENTIALS: &str = "/etc/etcd/tidewater";
const DATA_SETTING: &str = "ETCD_DATA_DIR=/var/lib/etcd/tidewater";
const CLIENT_PORT: u16 = 2379;
const PEER_PORT: u16 = 2380;

const UNIT_ADDITION_PATH: &str = "/etc/systemd/system/etcd.service.d/tidewater.conf";
const UNIT_ADDITION: &str = r"[Service]
# By default etcd has started only once a majority of its members have. The machine's boot must not wait for that.
Type=exec
# A member that has rebooted may have older data, so it must not form a quorum with just any other.
ExecStart=
ExecStart=/usr/bin/tidewater etcd-guard --tls /etc/etcd/tidewater -- /usr/bin/etcd $DAEMON_ARGS
# Once this member has a log, the cluster exists. If it later loses that log, it must not form a new, empty cluster.
ExecStartPost=+/bin/sh -c 'until ls $${ETCD_WAL_DIR:-/var/lib/etcd/tidewater/member/wal}/*.wal >/dev/null 2>&1; do sleep 0.1; done; \
    sed -i s/CLUSTER_STATE=new/CLUSTER_STATE=existing/ /etc/default/etcd; sync /etc/default/etcd /etc/default'
";

/// Fails unless etcd is installed, and is not used for anything else.
pub(super) fn check() -> Result<()> {
    ensure!(
        Path::new("/usr/bin/etcd").exists(),
        "each of several controllers needs etcd. Run `apt-get install etcd-server`, and then this again"
    );
    ensure!(
        matches!(&settings()[..], []) || is_configured(),
        "{SETTINGS} has settings that Tidewater would overwrite. Empty it, and then run this again"
    );
    Ok(())
}

/// The value of a controller's `--store`.
pub(super) fn store(controllers: &Controllers) -> String {
    let member = |address: &IpAddr| SocketAddr::new(*address, CLIENT_PORT).to_string();
    let members: Vec<_> = controllers.values().map(member).collect();
    format!("etcd://{}", members.join(","))
}

/// Configures and starts this machine's member. One that was set up earlier keeps its settings.
pub(super) fn start(grant: &Grant) -> Result<()> {
    system::write_public(UNIT_ADDITION_PATH.as_ref(), UNIT_ADDITION)?;
    system::run("systemctl", &["daemon-reload"])?;
    if is_configured() {
        return system::enable("etcd");
    }
    // Debian starts etcd when it is installed, as a cluster of its own.
    system::run("systemctl", &["stop", "etcd"])?;
    system::write_public(SETTINGS.as_ref(), &render(grant))?;
    system::enable("etcd")
}

fn settings() -> Vec<String> {
    let text = fs::read_to_string(SETTINGS).unwrap_or_default();
    let lines = text.lines().filter(|line| line.starts_with("ETCD_"));
    lines.map(str::to_owned).collect()
}

/// Whether this machine has a member, whose etcd was founded without `host`.
pub(super) fn was_founded_without(host: &HostName) -> bool {
    let lists_host = |line: &String| {
        let members = line
            .strip_prefix("ETCD_INITIAL_CLUSTER=")
            .unwrap_or_default();
        (members.split(',')).any(|it| it.split('=').next() == Some(host.as_str()))
    };
    is_configured() && !settings().iter().any(lists_host)
}

fn is_configured() -> bool {
    settings().iter().any(|line| line == DATA_SETTING)
}

fn render(grant: &Grant) -> String {
    let url = |address, port| format!("https://{}", SocketAddr::new(address, port));
    let (clients, peers) = (
        url(grant.address, CLIENT_PORT),
        url(grant.address, PEER_PORT),
    );
    let members = (grant.controllers.iter())
        .map(|(name, address)| format!("{name}={}", url(*address, PEER_PORT)));
    let members = members.collect::<Vec<_>>().join(",");
    let name = &grant.host;
    let state = if grant.is_replacement {
        "existing"
    } else {
        "new"
    };
    format!(
        "\
# Written by Tidewater, whose registry this etcd holds.
ETCD_NAME={name}
{DATA_SETTING}
ETCD_INITIAL_CLUSTER={members}
ETCD_INITIAL_CLUSTER_STATE={state}
ETCD_AUTO_COMPACTION_RETENTION=1h
ETCD_ENABLE_GRPC_GATEWAY=false
ETCD_LISTEN_CLIENT_URLS={clients}
ETCD_ADVERTISE_CLIENT_URLS={clients}
ETCD_CERT_FILE={CREDENTIALS}/{CERTIFICATE_FILE}
ETCD_KEY_FILE={CREDENTIALS}/{KEY_FILE}
ETCD_CLIENT_CERT_AUTH=true
ETCD_TRUSTED_CA_FILE={CREDENTIALS}/{AUTHORITY_FILE}
ETCD_LISTEN_PEER_URLS={peers}
ETCD_INITIAL_ADVERTISE_PEER_URLS={peers}
ETCD_PEER_CERT_FILE={CREDENTIALS}/{CERTIFICATE_FILE}
ETCD_PEER_KEY_FILE={CREDENTIALS}/{KEY_FILE}
ETCD_PEER_CLIENT_CERT_AUTH=true
ETCD_PEER_TRUSTED_CA_FILE={CREDENTIALS}/{AUTHORITY_FILE}
# Without these two, any certificate of the cluster could rewrite the registry, even a guest's.
ETCD_CLIENT_CERT_ALLOWED_HOSTNAME={CONTROLLERS_NAME}
ETCD_PEER_CERT_ALLOWED_HOSTNAME={CONTROLLERS_NAME}
"
    )
}
