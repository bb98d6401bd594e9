//! The calls on hosts. This module shows and cordons them, and its submodules do the rest.

pub(crate) mod drives;
pub(crate) mod racks;
pub(crate) mod removal;
pub(crate) mod waivers;

use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::libvirt::Task;
use tidewater_api::{Host, HostFilter, Page, Paging};
use tidewater_cluster::{ApiError, Cluster};
use tidewater_ownership::HostName;
use tidewater_policy::power_off::{self, control_plane};
use tidewater_policy::{checks, hosts, views};
use tidewater_transport::Role;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::reply::{REPORT_TIMEOUT, Reply, Routes, Shared, after, page};
use crate::controller::{Caller, Controller};

/// How long to wait for a report that is known to be new. That takes two, and they come a second apart.
const NEXT_REPORT_TIMEOUT: Duration = Duration::from_millis(2500);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_hosts))
        .routes(routes!(show_host))
        .routes(routes!(cordon_host))
        .routes(routes!(uncordon_host))
}

/// Hosts, by name.
#[utoipa::path(get, path = "/v1/hosts", tag = "hosts", params(HostFilter, Paging),
    responses((status = OK, body = Page<Host>)))]
async fn list_hosts(
    State(controller): Shared,
    Query(filter): Query<HostFilter>,
    Query(paging): Query<Paging>,
) -> Reply<Page<Host>> {
    let range = after(&paging, |cursor| cursor.parse::<HostName>().ok())?;
    controller.await_hosts().await;
    let hosts = controller.read_current(|cluster| {
        if let Some(rack) = &filter.rack {
            checks::expect_rack(cluster, rack)?;
        }
        let hosts = cluster.catalog.hosts.range(range);
        let hosts = hosts.filter(|(_, entry)| {
            filter
                .rack
                .as_ref()
                .is_none_or(|rack| entry.registration.rack == *rack)
        });
        Ok(page(
            &paging,
            hosts.map(|(name, entry)| views::host(cluster, name, entry)),
            |host| host.name.to_string(),
        ))
    });
    hosts.await.map(Json)
}

/// One host, with whatever keeps it from being powered off. It is called safe only on the evidence of
/// reports that its agent, and its libvirt service if it has one, made after this request arrived.
#[utoipa::path(get, path = "/v1/hosts/{host}", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn show_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<Host> {
    controller.await_hosts().await;
    // To call one member of etcd safe keeps the others on, so only a caller who may take hosts out can cause that.
    let may_reserve = (caller.certificate.as_ref()).is_none_or(|it| {
        matches!(
            it.role,
            Role::Operator | Role::Maintainer | Role::Controller
        )
    });
    let question = controller.read(|it| control_plane::question_about(it, &host));
    if let Some(question) = question.filter(|_| may_reserve) {
        let fleet = &mut controller.state.write().fleet;
        fleet.power_off_questions.insert(host.clone(), question);
    }
    let asked_at = controller.read(|cluster| cluster.now);
    let is_unsafe = |cluster: &Cluster| !views::is_safe_to_power_off(cluster, &host);
    let needs_nova = controller.read(|it| it.nova_host(&host).is_some() && !is_unsafe(it));
    let nova_asked_at = match needs_nova {
        true => controller.state.write().fleet.ask_nova(&host),
        false => asked_at,
    };
    let has_reported = |cluster: &Cluster| {
        cluster.has_reported_since(&host, asked_at)
            && cluster.has_asked_nova_since(&host, nova_asked_at)
            && cluster.fleet.control_plane.is_probed_after(&host, asked_at)
    };
    let report =
        controller.wait_at_most(NEXT_REPORT_TIMEOUT, |it| has_reported(it) || is_unsafe(it));
    let survey = async {
        controller.read(|cluster| power_off::has_libvirt(cluster, &host) && !is_unsafe(cluster))
            && matches!(
                timeout(REPORT_TIMEOUT, controller.ask_libvirt(&host, Task::Survey)).await,
                Ok(Ok(_))
            )
    };
    let (is_answered, is_surveyed) = tokio::join!(report, survey);
    if needs_nova && is_answered {
        controller.state.write().fleet.close_nova_question(&host);
    }
    let note = |cluster: &Cluster| control_plane::note_answer(cluster, &host);
    if let Some(update) =
        controller.read(|cluster| note(cluster).filter(|_| may_reserve && !is_unsafe(cluster)))
    {
        controller.commit_all(vec![update], "power-off").await?;
    }
    let shown = controller.read_current(|cluster| {
        let listed = views::host(cluster, &host, cluster.host_entry(&host)?);
        let mut unsafe_reasons = views::unsafe_reasons(cluster, &host);
        let is_current =
            has_reported(cluster) && (is_surveyed || !power_off::has_libvirt(cluster, &host));
        if unsafe_reasons.is_empty() && !may_reserve && note(cluster).is_some() {
            let why = "it runs a controller or a member of etcd, so only an operator or a maintainer can have it called safe";
            unsafe_reasons.push(why.to_owned());
        } else if unsafe_reasons.is_empty() && (!is_current || note(cluster).is_some()) {
            unsafe_reasons.push(match cluster.has_asked_nova_since(&host, nova_asked_at) {
                true => "its next report is late".to_owned(),
                false => "tidewater-bridge has yet to ask Nova again what runs there".to_owned(),
            });
        }
        Ok(Host {
            safe_to_power_off: unsafe_reasons.is_empty(),
            unsafe_reasons,
            ..listed
        })
    });
    shown.await.map(Json)
}

/// Keeps placement from choosing a host.
#[utoipa::path(post, path = "/v1/hosts/{host}/cordon", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn cordon_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<Host> {
    set_cordon(&controller, &caller, &host, true).await
}

/// Lets placement choose a host again.
#[utoipa::path(post, path = "/v1/hosts/{host}/uncordon", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK, body = Host)))]
async fn uncordon_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<Host> {
    (controller.state.write().fleet.power_off_questions).remove(&host);
    set_cordon(&controller, &caller, &host, false).await
}

async fn set_cordon(
    controller: &Controller,
    caller: &Caller,
    host: &HostName,
    cordoned: bool,
) -> Reply<Host> {
    let decision = controller.decide(caller, |cluster| {
        let entry = cluster.host_entry(host)?;
        if let Some(evacuation) = cluster
            .catalog
            .intents
            .evacuating(host)
            .find(|it| !cordoned && it.is_operators() && it.is_active() && !it.is_preparing)
        {
            let id = &evacuation.id;
            return Err(ApiError::conflict(format!(
                "{host} is being evacuated. Cancel evacuation {id} first"
            )));
        }
        let changed = match cordoned {
            true => hosts::cordoned_by_name(cluster, host, entry),
            false => hosts::uncordoned(cluster, host, entry)?,
        };
        let note = format!(
            "{host} is {}",
            if cordoned { "cordoned" } else { "uncordoned" }
        );
        let edit = cluster
            .new_update()
            .replace(host, Some(entry), &changed)
            .note(note);
        Ok((edit, views::host(cluster, host, &changed)))
    });
    decision.await.map(Json)
}
