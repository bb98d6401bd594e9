//! Decides from a request's method and path which roles may make it, and which controller serves
//! it.

use axum::http::Method;
use tidewater_transport::Role;

use super::openstack;

/// Which controller serves a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RouteTo {
    /// The controller that received the request, which needs only the registry or concerns that
    /// process.
    Here,
    /// The leader, which can add what the hosts report. If there is no leader, any controller
    /// responds from the registry alone.
    LeaderIfAny,
    /// Only the leader, because the request needs the hosts' reports. Even reading a move does:
    /// only the reports say whether it is ready, and what it has sent.
    Leader,
}

/// The first segments of a path. No route has more than six.
pub(super) fn segments(path: &str) -> Vec<&str> {
    path.split('/').skip(1).take(7).collect()
}

pub(super) fn route_to(method: &Method, path: &str) -> RouteTo {
    match segments(path)[..] {
        ["v1", "agents", _, "swap" | "claims"]
        | ["v1", "disks", _, "location"]
        | ["v1", "relayed", "early", "report"]
        | ["v1", "registry", "mark"] => RouteTo::Here,
        ["v1", "registry", "backup"] => RouteTo::LeaderIfAny,
        ["v1", "disks", _, "stats" | "load"] => RouteTo::Leader,
        ["v1", "disks", ..] if method == Method::GET => RouteTo::LeaderIfAny,
        ["v1", ..] => RouteTo::Leader,
        _ => RouteTo::Here,
    }
}

/// Whether agents, and not operators, make the call at `path`.
pub(super) fn is_for_agents(path: &str) -> bool {
    matches!(
        segments(path)[..],
        ["v1", "agents", ..] | ["v1", "disks", _, "location"]
    )
}

/// Whether every host makes the call at `path` all the time.
pub(super) fn is_routine(path: &str) -> bool {
    matches!(
        segments(path)[..],
        ["v1", "agents", _, "report" | "orders"] | ["v1", "relayed", ..]
    )
}

/// Whether the body is a daemon's word, whose texts may be shown to operators. A domain's XML is only passed on.
pub(super) fn is_daemons_word(path: &str) -> bool {
    match segments(path)[..] {
        ["v1", "agents", _, "libvirt", "definitions", _] => false,
        ["v1", "agents" | "bridge" | "cinder" | "relayed", ..] => true,
        _ => false,
    }
}

/// The host whose report the request is, if it is one.
pub(super) fn reporting_host<'a>(method: &Method, path: &'a str) -> Option<&'a str> {
    match segments(path)[..] {
        ["v1", "agents", host, "report"] if method == Method::POST => Some(host),
        _ => None,
    }
}

/// Whether the request is an operator's change, as opposed to a read or a call from an agent.
pub(super) fn is_operator_change(method: &Method, path: &str) -> bool {
    !method.is_safe()
        && !matches!(
            segments(path)[..],
            ["v1", "agents" | "bridge" | "cinder" | "relayed", ..]
        )
}

/// Whether carrying the request out twice does no more than carrying it out once, even if the
/// registry has forgotten the first time. That holds for agents' calls, which state the epoch that
/// they expect, and for settings. It does not hold for a change to a disk, a move or an evacuation:
/// hosts remember what the first time made, such as an attachment, and report it later.
pub(super) fn is_idempotent(method: &Method, path: &str) -> bool {
    !is_operator_change(method, path)
        || matches!(
            segments(path)[..],
            [
                "v1",
                "hosts" | "waivers" | "racks" | "revocations" | "upgrade",
                ..
            ]
        )
}

/// Whether a certificate with this role and name allows the request. Any method other than `GET` is
/// treated as a change.
pub(super) fn allows(role: Role, name: &str, method: &Method, path: &str) -> bool {
    match (role, &segments(path)[..]) {
        (Role::Guest, _) => false,
        (_, ["v1", "agents", host, "libvirt", ..]) => role == Role::Libvirt && *host == name,
        (_, ["v1", "agents", host, ..]) => role == Role::Host && *host == name,
        (_, ["v1", "relayed", ..]) => role == Role::Controller,
        (_, ["v1", "bridge", ..]) => role == Role::Bridge,
        (_, ["v1", "cinder", ..]) => role == Role::Cinder,
        (Role::Operator | Role::Controller, _) => true,
        (Role::Cinder | Role::Nova, path) => openstack::allows(role, name, method, path),
        // A client reads the mark before each POST.
        (Role::Viewer | Role::Maintainer | Role::Backup, ["v1", "registry", "mark"]) => {
            method == Method::GET
        }
        (_, ["v1", "registry", ..]) => false,
        (Role::Maintainer, path) => method == Method::GET || is_maintenance(method, path),
        (
            Role::Backup,
            ["v1", "backups"]
            | ["v1", "backups", "end"]
            | ["v1", "archives", _, "schedule" | "due"],
        ) => true,
        (
            Role::Backup,
            ["healthz"] | ["v1", "disks"] | ["v1", "disks", _] | ["v1", "disks", _, "backups"],
        ) => method == Method::GET,
        (Role::Viewer, _)
        | (Role::Host | Role::Libvirt | Role::Bridge, ["healthz"])
        | (Role::Host, ["v1", "disks", _, "location"]) => method == Method::GET,
        (Role::Host | Role::Libvirt | Role::Bridge | Role::Backup, _) => false,
    }
}

/// Whether a change only moves disks or steers a patch. None of these reads a disk, deletes one, or accepts a loss.
fn is_maintenance(method: &Method, path: &[&str]) -> bool {
    matches!(
        (method.as_str(), path),
        ("POST", ["v1", "evacuations" | "rollouts" | "moves", ..])
            | ("PUT", ["v1", "moves", _, "limit"])
            | ("POST" | "DELETE", ["v1", "rebalancings"])
            | (
                "POST",
                ["v1", "hosts", _, "cordon" | "uncordon" | "cordon-drive"]
            )
            | ("POST", ["v1", "vms", _, "move"])
            | ("POST", ["v1", "disks", _, "standby", "promote"])
            | (
                "POST",
                ["v1", "failovers", _] | ["v1", "racks", _, "failover"]
            )
    )
}

/// Whether a request that [`allows`] refuses is let through after all, if its body asks for a [dry run](is_dry_run).
pub(super) fn allows_dry_run(role: Role, method: &Method, path: &str) -> bool {
    role == Role::Viewer
        && method == Method::POST
        && matches!(
            segments(path)[..],
            ["v1", "evacuations" | "rollouts" | "rebalancings"]
        )
}

/// Whether `body` asks for a dry run. If it gives that field twice, it does not.
pub(super) fn is_dry_run(body: &[u8]) -> bool {
    #[derive(serde::Deserialize)]
    struct Order {
        dry_run: bool,
    }
    // A struct can also be read from a list, in which the handler would find other fields at the same places.
    body.trim_ascii_start().starts_with(b"{")
        && serde_json::from_slice(body).is_ok_and(|it: Order| it.dry_run)
}
