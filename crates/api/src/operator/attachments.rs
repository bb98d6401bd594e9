//! Attachments, which let one guest at a time use a disk, and the handovers between them.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use tidewater_ownership::{AttachMode, AttachmentNumber, DiskName, HostName, ResumeName, RunName};
use utoipa::{IntoParams, ToSchema};

/// The query of a request to attach a disk.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct AttachOptions {
    /// `exclusive`, the default, is refused if the disk is attached to another host. `new` is like that, but
    /// replaces the host's attachment. `successor` waits for a handover. `force` fences the other guest at once.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    pub mode: AttachMode,
    /// Like `ended_run`, with a run's own name. That is accepted only with `force`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub resume: Option<RunName>,
    /// The host or the run that a `successor` migrates from. The request is refused unless that is the holder's.
    /// It is required while a fenced guest may still run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub from: Option<String>,
    /// The holder's `ended_run` after the guest's memory was saved. With `successor`, the request is refused unless that
    /// is the disk's latest. With `force`, the host gets a successor regardless.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[param(value_type = Option<String>)]
    pub ended_run: Option<ResumeName>,
}

impl AttachOptions {
    /// The name that is given to saved memory, in either form.
    pub fn saved(&self) -> Option<ResumeName> {
        self.ended_run.or(self.resume.map(ResumeName::from))
    }
}

/// The query of a request to detach a disk.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct DetachOptions {
    /// Fence a guest that still runs there. If that is the holder's, its successor ends too.
    #[serde(default)]
    pub force: bool,
}

/// How a hypervisor on `host` reaches the disk, wherever that is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Attachment {
    /// The disk that is attached.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The host on which the guest runs.
    #[schema(value_type = String)]
    pub host: HostName,
    /// The attachment's number, which the disk never gives to another.
    #[serde(default, skip_serializing_if = "AttachmentNumber::is_none")]
    #[schema(value_type = u32)]
    pub attachment: AttachmentNumber,
    /// The path of the vhost-user-blk socket on that host.
    #[schema(value_type = String)]
    pub socket: PathBuf,
    /// The path of the NBD socket on that host.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub nbd_socket: String,
    /// `nbd_socket` and `nbd_export` as one URI.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub nbd_socket_uri: String,
    /// `nbd_address` and `nbd_export` as one URI. Over TCP, the agent cannot tell one client from another.
    pub nbd_uri: String,
    /// The `NAME:PORT` of the host's NBD server.
    pub nbd_address: String,
    /// The name of the NBD export. Reconnecting to it is safe, because it is refused once the
    /// attachment is fenced or acknowledged writes may have been lost.
    pub nbd_export: String,
    /// Whether NBD over TCP needs the guest's certificate.
    pub nbd_tls: bool,
}

/// A disk's holder or successor.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AttachmentState {
    /// The host on which the guest runs.
    #[schema(value_type = String)]
    pub host: HostName,
    /// The attachment's number.
    #[schema(value_type = u32)]
    pub attachment: AttachmentNumber,
    /// The name of the latest process's use of the attachment.
    #[schema(value_type = String)]
    pub run: RunName,
    /// The id of that process on the host, or `remote` for a client on TCP. It is null once the process has exited.
    pub process: Option<String>,
    /// The run in which its guest has booted. That is an earlier one if the guest has migrated or been restored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub booted_in: Option<RunName>,
    /// The name under which memory from this run is restored. It is there only once the run has ended. Keep it with
    /// the memory that the hypervisor has saved as its last act.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub ended_run: Option<ResumeName>,
}

impl AttachmentState {
    /// Whether the guest can have brought its memory from `source`, which is a host or a run.
    pub fn may_come_from(&self, source: &str) -> bool {
        self.booted_in.is_none_or(|booted| {
            let earlier = booted..self.run;
            (source.parse()).map_or(!earlier.is_empty(), |run: RunName| earlier.contains(&run))
        })
    }
}

/// A request to make successors the holders of their disks, either all of them or none.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Handover {
    /// One entry for each disk.
    pub disks: Vec<DiskHandover>,
}

/// One disk's part in a handover. It names both sides, so it does no harm if it arrives late or twice.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DiskHandover {
    /// The disk.
    #[schema(value_type = String)]
    pub disk: DiskName,
    /// The `run` of its holder, whose guest has stopped for good.
    #[schema(value_type = Option<String>)]
    pub from: Option<RunName>,
    /// The `attachment` of its successor, which has that guest's memory.
    #[schema(value_type = u32)]
    pub to: AttachmentNumber,
}

impl DiskHandover {
    /// The handover of `disk` to `host`, if that has its successor, or else its holder.
    pub fn to(disk: &super::Disk, host: &HostName) -> Option<Self> {
        let mut newest_first = disk.successor.iter().chain(&disk.holder);
        Some(Self {
            disk: disk.name.clone(),
            from: disk.holder.as_ref().map(|holder| holder.run),
            to: newest_first.find(|it| it.host == *host)?.attachment,
        })
    }
}
