//! Checks a new rollout or its new limits, and builds the update that stores it.

use std::collections::BTreeSet;

use jiff::Timestamp;
use tidewater_api::window::Window;
use tidewater_api::{RolloutOptions, Safeguards, SetRollout, StartRollout};
use tidewater_cluster::store::rollouts::{RolloutEntry, Roster};
use tidewater_cluster::store::{HostEntry, RegistryUpdate};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_ownership::HostName;
use tidewater_registry::Transaction;

use super::machine::Draft;
use super::stops::next_stop;
use super::update::{in_sequence, with_last_stop};
use crate::changes::random_id;
use crate::checks;

/// The roster shares one transaction with a few small entries. This is room for 15,000 names of 63 characters.
pub const ROSTER_BYTES_MAX: usize = Transaction::BYTES_MAX - (32 << 10);
/// Two for each day of the week. With the next values, it only bounds what is stored and computed.
const WINDOWS_MAX: usize = 14;
const WAVES_MAX: usize = 32;
const SECONDS_MAX: f64 = 366.0 * 86_400.0;

/// The entries of the rollout that `request` asks for, which `author` has sent.
pub fn propose(
    cluster: &Cluster,
    request: &StartRollout,
    author: &str,
) -> ApiResult<(RolloutEntry, Roster)> {
    let (options, hosts) = (checked(&request.options)?, select(cluster, request)?);
    for other in cluster.catalog.rollouts.active() {
        let (id, state) = (other.id(), other.entry.state);
        let mut shared = other.parts.roster.intersection(&hosts);
        let is_down = |host| other.turn(host).has_gone_down();
        if let Some(host) = shared.find(|host| !state.is_final() || is_down(host)) {
            return Err(ApiError::conflict(match state.is_final() {
                true => format!(
                    "{host} is not back from rollout {id}. Wait for it, or run `tidewater rollout skip {id} --host {host}`"
                ),
                false => format!(
                    "{host} is part of rollout {id}, which is {state}. Leave it out, or run `tidewater rollout cancel {id}`"
                ),
            }));
        }
    }
    let id = format!("{:012x}", random_id() >> 16);
    let mut entry = RolloutEntry {
        safeguards: request.safeguards.clone(),
        ..RolloutEntry::new(id, options, author, Timestamp::now())
    };
    entry.safeguards = checked_safeguards(cluster, &entry)?;
    Ok((entry, Roster(hosts)))
}

/// Gives the rollout of `draft` the limits that `request` names.
pub fn set_limits(cluster: &Cluster, draft: &mut Draft, request: &SetRollout) -> ApiResult<()> {
    draft.set_limits(request)?;
    expect_places(&draft.entry.options)?;
    draft.entry.safeguards = checked_safeguards(cluster, &draft.entry)?;
    Ok(())
}

/// The safeguards of `entry`, with its soak spelled out.
fn checked_safeguards(cluster: &Cluster, entry: &RolloutEntry) -> ApiResult<Safeguards> {
    let asked = &entry.safeguards;
    if asked.max_out_per_rack == Some(0) {
        return Err(ApiError::invalid("--max-out-per-rack must be at least 1"));
    } else if (asked.soak_seconds).is_some_and(|it| !(0.0..=SECONDS_MAX).contains(&it)) {
        return Err(ApiError::invalid("--soak must be between zero and a year"));
    } else if asked.waves.len() > WAVES_MAX {
        return Err(ApiError::invalid(format!(
            "a rollout has at most {WAVES_MAX} waves"
        )));
    }
    Ok(Safeguards {
        soak_seconds: Some(entry.soak(cluster.soak).as_secs_f64()),
        ..asked.clone()
    })
}

fn expect_places(options: &RolloutOptions) -> ApiResult<()> {
    match options.down_max() {
        0 => Err(ApiError::invalid(
            "--max-out and --max-down must be at least 1",
        )),
        _ => Ok(()),
    }
}

pub fn store(cluster: &Cluster, entry: &RolloutEntry, roster: &Roster) -> RegistryUpdate {
    let id = entry.id.as_str();
    // What a silent host remembers of a rollout that has ended must not end this one. While another runs, a new stop
    // would hide what that one has forgotten.
    let update = match (cluster.catalog.rollouts.all()).all(|it| it.entry.state.is_final()) {
        true => with_last_stop(cluster, next_stop(cluster)),
        false => in_sequence(cluster),
    };
    let update = update.replace(id, None, entry).put(id, roster);
    update.note(format!("rollout {id} is to patch {} hosts", roster.0.len()))
}

fn checked(options: &RolloutOptions) -> ApiResult<RolloutOptions> {
    let mut times = options
        .patch_seconds
        .iter()
        .chain([&options.host_timeout_seconds]);
    expect_places(options)?;
    if !times.all(|seconds| *seconds > 0.0 && *seconds <= SECONDS_MAX) {
        return Err(ApiError::invalid(
            "--host-timeout and --patch-time must be above zero, and at most a year",
        ));
    } else if options.windows.len() > WINDOWS_MAX {
        return Err(ApiError::invalid(format!(
            "a rollout has at most {WINDOWS_MAX} windows"
        )));
    }
    let clean = |text: &String| text.parse::<Window>().map(|window| window.to_string());
    let windows: Result<_, _> = options.windows.iter().map(clean).collect();
    Ok(RolloutOptions {
        windows: windows.map_err(ApiError::invalid)?,
        ..options.clone()
    })
}

fn select(cluster: &Cluster, request: &StartRollout) -> ApiResult<BTreeSet<HostName>> {
    let matching = |test: &dyn Fn(&HostEntry) -> bool| {
        let matches = cluster
            .catalog
            .hosts
            .iter()
            .filter(|(_, entry)| test(entry));
        Vec::from_iter(matches.map(|(host, _)| host))
    };
    let racks = BTreeSet::from_iter(&request.racks);
    racks
        .iter()
        .try_for_each(|rack| checks::expect_rack(cluster, rack))?;
    let mut hosts = BTreeSet::from_iter(matching(&|it| {
        request.all || racks.contains(&it.registration.rack)
    }));
    for host in &request.hosts {
        cluster.host_entry(host)?;
        hosts.insert(host);
    }
    for text in BTreeSet::from_iter(&request.labels) {
        let label: tidewater_api::Label = text.parse().map_err(ApiError::invalid)?;
        let labelled = matching(&|entry| entry.labels.get(&label.key) == Some(&label.value));
        if labelled.is_empty() {
            return Err(ApiError::not_found(format!(
                "no host has the label {text}. `tidewater host list` shows their labels"
            )));
        }
        hosts.extend(labelled);
    }
    if hosts.is_empty() {
        return Err(ApiError::invalid(
            "that selects no host. Give --all, --host, --rack or --label",
        ));
    }
    if hosts
        .iter()
        .map(|host| host.as_str().len() + r#""","#.len())
        .sum::<usize>()
        > ROSTER_BYTES_MAX
    {
        return Err(ApiError::invalid(
            "the names of those hosts do not fit in one rollout. Start several",
        ));
    }
    Ok(hosts.into_iter().cloned().collect())
}
