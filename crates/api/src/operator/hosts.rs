use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidewater_ownership::HostName;
use utoipa::{IntoParams, ToSchema};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Host {
    #[schema(value_type = String)]
    pub name: HostName,
    pub rack: String,
    /// Whether it has reported in the last 5 seconds.
    pub up: bool,
    /// Nothing is placed on a cordoned host.
    pub cordoned: bool,
    /// It has no owner, incoming copy or standby, and no guest is attached to it.
    pub safe_to_power_off: bool,
    /// The disks that it owns.
    pub disks: u64,
    pub standbys: u64,
    pub incoming: u64,
    /// Guests' connections.
    pub guests: u64,
    pub capacity_bytes: u64,
    pub free_bytes: u64,
    pub uplink_bytes_per_second: Option<u64>,
    pub peer_address: String,
    pub nbd_address: String,
    /// Unknown if it has not reported to the controller that leads now.
    pub last_report_seconds: Option<f64>,
    #[schema(value_type = Option<String>, format = DateTime)]
    pub certificate_expires_at: Option<Timestamp>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HostFilter {
    pub rack: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rack {
    pub name: String,
    /// What all its hosts together may send to other racks.
    pub uplink_bytes_per_second: Option<u64>,
    pub hosts: u64,
}

/// Sets a rate, or with `null` lifts it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct SetRate {
    pub bytes_per_second: Option<u64>,
}
