//! Who may ask for what, and which controller can answer it.

use axum::http::Method;
use tidewater_transport::Role;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum RouteTo {
    /// It needs only the registry, or is about this process.
    Here,
    /// The leader knows more, but what was decided can be told without one.
    LeaderIfAny,
    /// Moves belong here: whether one is ready, and what it has sent, only the leader hears.
    Leader,
}

fn segments(path: &str) -> Vec<&str> {
    path.split('/').skip(1).take(6).collect()
}

pub(super) fn venue(method: &Method, path: &str) -> RouteTo {
    match segments(path)[..] {
        ["v1", "agents", _, "swap"]
        | ["v1", "disks", _, "location"]
        | ["v1", "registry", "backup" | "mark"] => RouteTo::Here,
        ["v1", "disks", ..] if method == Method::GET => RouteTo::LeaderIfAny,
        ["v1", ..] => RouteTo::Leader,
        _ => RouteTo::Here,
    }
}

/// Whether the request is an operator's change, as opposed to a read or a call from an agent.
pub(super) fn is_operator_change(method: &Method, path: &str) -> bool {
    !method.is_safe() && !matches!(segments(path)[..], ["v1", "agents", ..])
}

/// Whatever is not known to be a read is taken for a change.
pub(super) fn allows(role: Role, name: &str, method: &Method, path: &str) -> bool {
    match (role, &segments(path)[..]) {
        (Role::Guest, _) => false,
        (_, ["v1", "agents", host, ..]) => role == Role::Host && *host == name,
        (Role::Operator | Role::Controller, _) => true,
        (_, ["v1", "registry", ..]) => false,
        (Role::Viewer, _) | (Role::Host, ["healthz"] | ["v1", "disks", _, "location"]) => {
            method == Method::GET
        }
        (Role::Host, _) => false,
    }
}
