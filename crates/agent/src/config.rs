//! The agent's command-line flags. The doc comments on the fields are the help text.

use std::net::SocketAddr;
use std::path::PathBuf;

use tidewater_api::units::{parse_rate, parse_size, parse_time};
use tidewater_ownership::HostName;

/// The settings of one agent.
#[derive(Clone, Debug, clap::Args)]
#[group(id = "agent")]
pub struct Config {
    /// This host's name in the cluster
    #[arg(long, value_name = "HOST")]
    pub name: HostName,
    /// The rack that it stands in
    #[arg(long)]
    pub rack: String,
    /// Where it keeps its copies of disks
    #[arg(long, value_name = "DIR")]
    pub data: PathBuf,
    /// One more directory for copies, on a drive of its own. It must exist, and may be given several times
    #[arg(long = "drive", value_name = "DIR")]
    pub drives: Vec<PathBuf>,
    /// Where other agents reach it
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The address to give other agents, if not that of --listen
    #[arg(long, value_name = "NAME:PORT")]
    pub advertise: Option<String>,
    /// Where guests reach it over TCP
    #[arg(long, value_name = "IP:PORT")]
    pub nbd: SocketAddr,
    // Off by default. Local clients then need neither TCP nor a certificate. The gain was not measured. It is off
    // because the socket opens every disk. Turn it on only if everyone who can open it is trusted with all of them.
    // See journal/adoption.md.
    /// A Unix socket for guests too. Whoever may open it may use every disk that this host has a part in
    #[arg(long, value_name = "PATH")]
    pub nbd_socket: Option<PathBuf>,
    /// Where `disk attach` puts its sockets. Whoever may open one may use its disk [default: DATA/vhost]
    #[arg(long, value_name = "DIR")]
    pub vhost_dir: Option<PathBuf>,
    /// Where an agent of version 9 has listed its guests, if not under --data
    #[arg(long, value_name = "DIR", env = "TIDEWATER_AGENT_RUN_DIR", hide = true)]
    pub run_dir: Option<PathBuf>,
    /// Where `tidewater replayer` listens, which mounts a drive anew after it has failed a flush
    #[arg(long, value_name = "PATH", env = "TIDEWATER_REPLAYER_SOCKET", default_value = crate::replay::SOCKET)]
    pub replayer_socket: PathBuf,
    // Off by default. Prometheus can then read this host's own figures. The gain was not measured. It is off
    // because it opens another port, which moves and commands do not need. Turn it on if you collect metrics. See
    // journal/disk-io.md.
    /// Where Prometheus finds /metrics. Under --tls it needs a viewer's certificate
    #[arg(long, value_name = "IP:PORT")]
    pub metrics: Option<SocketAddr>,
    // Off by default. The agent then need not find its link's rate. The workload `crowded` took 1.06 times the wire
    // limit with it, and 1.10 without. It is off because no rate suits every host. Set it whenever the rate is
    // known. See journal/convergence.md.
    /// What its link can send, such as 25Gbit
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    pub uplink: Option<u64>,
    /// The rate above which a copy to another host uses more connections. Lower it if one
    /// connection cannot reach it, as on a long or lossy path [default: 2.7Gbit]
    #[arg(long, value_name = "RATE", value_parser = parse_rate)]
    pub lanes_above: Option<u64>,
    // Off by default. With 15, a guest that waits for each read keeps about 0.7 of its rate beside a copy at 25 Gb/s, and
    // not 0.3. It is off because the evacuation of such a guest's host then takes six times as long. Turn it on for hosts
    // whose guests' latency matters more than that. See journal/rests.md.
    /// Pause the copies on a drive, so that its guests lose only about this percentage of their speed. With 15, a
    /// move can take six times as long. With 100, copies never pause
    #[arg(long, value_name = "PERCENT", default_value = "100", value_parser = parse_slowdown, env = "TIDEWATER_GUEST_SLOWDOWN")]
    pub guest_slowdown: u8,
    /// How long to record the changes of a disk that an evacuation has brought here, so that its return need not read
    /// the disk here. That slows its guest as a standby does. A disk with a standby or a backup keeps its record for longer. With 0, none is kept
    #[arg(long, value_name = "DURATION", default_value = "1h", value_parser = parse_time, env = "TIDEWATER_RECORD_CHANGES_FOR")]
    pub record_changes_for: std::time::Duration,
    /// What may compress the blocks that it copies to other hosts, while a link is the limit
    #[arg(long, value_enum, default_value = "auto")]
    pub compression: CompressionMode,
    /// How many CPUs may compress and decompress, however busy the host is [default: a share of
    /// those that are idle, and at most 6]
    #[arg(long, value_name = "COUNT")]
    pub compression_cpus: Option<u16>,
    /// The memory for all disks' cached checksums. Each MiB describes 1 GiB of data, and other reads take a second
    /// request to the drive [default: a sixty-fourth of the host's memory, and at most 1 GiB]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub checksum_cache: Option<u64>,
    /// Space to set aside under --data and on each --drive, so that a full host can be evacuated [default: in
    /// proportion to the disks that it owns]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    pub reserve: Option<u64>,
    // Off by default. A trial then needs no second drive. It is off because such a drive can lose guests' writes.
    // Turn it on only if the disks do not matter. See journal/limits.md.
    /// Raise no alert about a drive with a volatile cache that other programs write to, although one failed flush
    /// can then lose guests' writes
    #[arg(long, env = "TIDEWATER_ACCEPT_SHARED_DRIVE")]
    pub accept_shared_drive: bool,
    // Off by default. Existing images can then become disks. The gain was not measured. It is off because an
    // operator could otherwise make the agent serve any file that it can open. Name only the directories whose
    // images are to be imported. See journal/import.md.
    /// A directory whose images `disk import` may read or take
    #[arg(long, value_name = "DIR")]
    pub allow_import: Vec<PathBuf>,
}

/// The longest rest of a copy could not keep to less than a tenth.
fn parse_slowdown(text: &str) -> Result<u8, &'static str> {
    let percent = text.trim().trim_end_matches('%').trim_end().parse().ok();
    (percent.filter(|percent| (10..=100).contains(percent)))
        .ok_or("give a whole percentage from 10 to 100")
}

/// The codecs that an agent may send with. It can always receive all of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum CompressionMode {
    /// LZ4 or a level of zstd, as suits the link's rate and the spare CPU time
    Auto,
    /// Only LZ4
    Lz4,
    /// Nothing
    Off,
}
