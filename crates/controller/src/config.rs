//! What a controller is started with.

use std::net::SocketAddr;

use jiff::SignedDuration;

#[derive(Clone, Debug, clap::Args)]
#[group(id = "controller_config")]
pub struct Config {
    /// Where to serve the API
    #[arg(long, value_name = "IP:PORT")]
    pub listen: SocketAddr,
    /// The registry: a directory for one controller, or etcd for several
    #[arg(long, value_name = "DIR|etcd://IP:PORT[,IP:PORT...]")]
    pub store: String,
    /// Where the other controllers reach this one, if not at --listen
    #[arg(long, value_name = "NAME:PORT")]
    pub advertise: Option<String>,
    /// How long a disk's old copy is kept after a move, for a trip back or a recovery
    #[arg(long, value_name = "DURATION", default_value = "24h")]
    pub keep_stale: SignedDuration,
    /// How long the copy of a move that did not complete is kept, for another try
    #[arg(long, value_name = "DURATION", default_value = "10m")]
    pub keep_abandoned: SignedDuration,
    /// How long moves and evacuations are shown after they end
    #[arg(long, value_name = "DURATION", default_value = "168h")]
    pub keep_history: SignedDuration,
    /// Alertmanagers to push alerts to, such as http://10.0.0.9:9093
    #[arg(long = "alertmanager", value_name = "URL", value_delimiter = ',')]
    pub alertmanagers: Vec<reqwest::Url>,
}
