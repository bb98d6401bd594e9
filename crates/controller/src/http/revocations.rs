//! Revoking certificates, admitting new ones of a barred name, and listing what has been revoked.

use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use tidewater_api::{Admit, Page, Paging, Revocation, Revoke};
use tidewater_cluster::store::{Catalog, RegistryUpdate, revocation_id};
use tidewater_cluster::{ApiError, ApiResult, Cluster, clock};
use tidewater_ownership::{DiskName, HostName};
use tidewater_policy::disks;
use tidewater_registry::Inspection;
use tidewater_transport::{Identity, Role, filed_under};
use utoipa_axum::routes;

use super::reply::{Reply, Routes, Shared, after, page};
use crate::controller::{Caller, Controller};
use crate::exposure;

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_revocations, revoke))
        .routes(routes!(admit))
        .routes(routes!(revoke_host))
}

/// The revoked certificates, with one entry for each role and name.
#[utoipa::path(get, path = "/v1/revocations", tag = "certificates", params(Paging),
    responses((status = OK, body = Page<Revocation>)))]
async fn list_revocations(
    State(controller): Shared,
    Query(paging): Query<Paging>,
) -> Reply<Page<Revocation>> {
    let range = after(&paging, |cursor| Some(cursor.to_owned()))?;
    let revocations = controller.read_current(|cluster| {
        let entries = cluster.catalog.revocations.range(range);
        let revocations = entries.map(|(_, entry)| entry.value.clone());
        Ok(page(&paging, revocations, |revocation| {
            revocation_id(revocation.role, &revocation.name)
        }))
    });
    revocations.await.map(Json)
}

/// Revokes certificates of any role. Controllers and agents close the connections that use them. A member of etcd that
/// shows one is removed from etcd.
#[utoipa::path(post, path = "/v1/revocations", tag = "certificates",
    responses((status = OK, body = Revocation)))]
async fn revoke(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<Revoke>,
) -> Reply<Revocation> {
    commit(&controller, &caller, &request).await.map(Json)
}

/// Accepts one new certificate of a name that is barred.
#[utoipa::path(post, path = "/v1/revocations/admissions", tag = "certificates",
    responses((status = OK, body = Revocation)))]
async fn admit(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Json(request): Json<Admit>,
) -> Reply<Revocation> {
    let new = Identity {
        role: request.role,
        name: request.name,
        issued_at: request.issued_at,
        serial: request.serial,
        disk_id: None,
    };
    let (role, name) = filed_under(new.role, &new.name);
    let id = revocation_id(role, &name);
    let decision = controller.decide(&caller, |cluster| {
        let earlier = cluster.catalog.revocations.get(&id);
        let earlier = earlier.filter(|it| it.series.is_some()).ok_or_else(|| {
            ApiError::not_found(format!("{new} is not barred, so there is nothing to admit"))
        })?;
        let mut revocation = earlier.value.clone();
        revocation.admitted.insert(new.serial.clone());
        let enforced = tidewater_transport::Revocation::from(&revocation);
        if enforced.covers(&new) {
            return Err(ApiError::conflict(format!(
                "that certificate of {new} is revoked, by its serial number or by its date. Issue a new one"
            )));
        } else if enforced.numbered().any(|serial| serial == new.serial) {
            return Err(ApiError::conflict(format!(
                "etcd refuses all that this authority issues to {new}, because it was not told of the revocation. \
                 Issue a certificate to another name, or first revoke this one again with --authority"
            )));
        } else if revocation.admitted.len() > Revocation::SERIALS_MAX {
            return Err(ApiError::conflict(format!(
                "at most {} certificates can be admitted for {new}. Use another name",
                Revocation::SERIALS_MAX
            )));
        }
        let update = cluster.new_update().replace(id.as_str(), Some(earlier), &revocation);
        let note = format!("certificate {} of {new} is admitted", new.serial);
        Ok((update.note(note), revocation))
    });
    decision.await.map(Json)
}

/// Revokes every certificate that was issued to a host until now.
#[utoipa::path(post, path = "/v1/hosts/{host}/revoke", tag = "hosts", params(("host" = String, Path)),
    responses((status = OK)))]
async fn revoke_host(
    State(controller): Shared,
    Extension(caller): Extension<Caller>,
    Path(host): Path<HostName>,
) -> Reply<()> {
    let request = Revoke {
        role: Role::Host,
        name: host.to_string(),
        serials: Default::default(),
        every_certificate: true,
        allow_unknown_name: false,
    };
    commit(&controller, &caller, &request).await?;
    Ok(Json(()))
}

/// Validates a request, stores the revocation, and returns once it is in force.
async fn commit(
    controller: &Controller,
    caller: &Caller,
    request: &Revoke,
) -> ApiResult<Revocation> {
    if request.name.is_empty() || request.name.len() > Revocation::NAME_BYTES_MAX {
        return Err(ApiError::invalid(format!(
            "give a name of 1 to {} bytes",
            Revocation::NAME_BYTES_MAX
        )));
    }
    if request.serials.is_empty() && !request.every_certificate {
        return Err(ApiError::invalid(
            "give serial numbers, or ask for every certificate",
        ));
    }
    let leader = controller.security.identity();
    let inspected = match request.role {
        Role::Controller => exposure::inspect(controller).await,
        _ => Vec::new(),
    };
    let members = Vec::from_iter(
        inspected
            .iter()
            .map(|it| shown_by(it).filter(|_| it.has_answered)),
    );
    let shown =
        (controller.postdated.all().into_iter()).chain(inspected.iter().filter_map(shown_by));
    // A time covers neither a postdated certificate, nor any in etcd's list. A member shows that of its machine's controller.
    let mut request = request.clone();
    if request.every_certificate {
        let (role, name) = filed_under(request.role, &request.name);
        let ever = tidewater_transport::Revocation {
            role,
            name: name.into_owned(),
            issued_until: Some(jiff::Timestamp::MAX),
            serials: Default::default(),
            bar: None,
        };
        request
            .serials
            .extend(shown.filter(|it| ever.covers(it)).map(|it| it.serial));
        if request.role == Role::Guest {
            let postdated = controller.read(|cluster| {
                let record = cluster.catalog.named(&request.name.parse().ok()?)?;
                Some(disks::postdated_serials(cluster, record))
            });
            request.serials.extend(postdated.into_iter().flatten());
        }
    }
    // The time is kept in whole seconds. It is rounded up, to cover all that was issued before the
    // request, and then waited for, to cover nothing that is issued after the answer.
    let decision = controller.decide(caller, |cluster| {
        let next_second = clock::unix_seconds() + 1;
        decide(
            cluster,
            &request,
            next_second,
            caller.certificate.as_ref(),
            leader.as_ref(),
            &members,
        )
    });
    let revocation = decision.await?;
    // etcd checks no list when it calls a peer. A member that has never been seen has the name of its machine's controller.
    let is_revoked = |member: &&Inspection| match shown_by(member) {
        Some(certificate) => covers(&revocation, &certificate),
        None => {
            let is_named = member.name.as_ref() == Some(&request.name);
            request.every_certificate && member.certificate.is_none() && is_named
        }
    };
    for Inspection { address, .. } in inspected.iter().filter(is_revoked) {
        let removed = controller.store.registry.remove_member(*address).await;
        removed.map_err(|error| {
            ApiError::unavailable(format!(
                "the certificate is revoked, but the member of etcd at {address} may still be sent the registry, \
                 because it could not be removed: {error}. Give the command again"
            ))
        })?;
        tracing::warn!(%address, by = caller.name, "a revoked member has been removed from etcd");
    }
    if request.every_certificate {
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(revocation)
}

/// The holder of the certificate that `member` has last shown, if that has one.
fn shown_by(member: &Inspection) -> Option<Identity> {
    Identity::from_certificate(member.certificate.as_ref()?)
}

/// Adds `request` to what is already revoked under its role and name. Nothing is ever taken away.
///
/// The certificates of the caller, of the leading controller and of the `members` that etcd needs cannot be revoked.
/// A member that does not answer is `None`. After any revocation there is therefore an operator who can reach the cluster, and a controller to answer.
fn decide(
    cluster: &Cluster,
    request: &Revoke,
    now_unix_seconds: u64,
    caller: Option<&Identity>,
    leader: Option<&Identity>,
    members: &[Option<Identity>],
) -> ApiResult<(RegistryUpdate, Revocation)> {
    let Revoke { role, name, .. } = request;
    let (filed_role, filed_name) = filed_under(*role, name);
    let id = revocation_id(filed_role, &filed_name);
    let earlier = cluster.catalog.revocations.get(&id);
    let needs_no_known_name = request.allow_unknown_name || !request.serials.is_empty();
    let is_in_use = [caller, leader]
        .into_iter()
        .flatten()
        .any(|known| known.is(*role, name));
    if !needs_no_known_name
        && !is_in_use
        && earlier.is_none()
        && !knows(cluster.catalog, *role, name)
    {
        return Err(ApiError::not_found(format!(
            "the cluster knows of no {role} {name}, so nothing was revoked. `tidewater tls list \
             CA_DIR` shows what was issued, and `tidewater tls revoke --help` how to revoke it"
        )));
    }

    let mut revocation = earlier.map_or_else(
        || Revocation::of_none(filed_role, &filed_name),
        |entry| entry.value.clone(),
    );
    revocation.serials.extend(request.serials.iter().cloned());
    if request.every_certificate {
        revocation.at_unix_seconds = revocation.at_unix_seconds.max(now_unix_seconds);
        if role.has_series() {
            revocation.series = Some(revocation.series.unwrap_or(0).saturating_add(1));
            revocation.admitted.clear();
        }
    }
    if revocation.serials.len() > Revocation::SERIALS_MAX {
        return Err(ApiError::conflict(format!(
            "at most {} serial numbers can be revoked for {role} {name}. Revoke \
             it by its role and name alone",
            Revocation::SERIALS_MAX
        )));
    }
    for (holder, whose) in [
        (caller, "that this command uses"),
        (leader, "of the leading controller"),
    ] {
        if holder.is_some_and(|holder| covers(&revocation, holder)) {
            return Err(ApiError::conflict(format!(
                "that would revoke the certificate {whose}, and could lock everyone out. Replace \
                 that certificate first, and then revoke the old one with --certificate or --serial"
            )));
        }
    }

    let stored = |it: &Identity| {
        cluster
            .catalog
            .revocations
            .get(&revocation_id(it.role, &it.name))
    };
    let working =
        (members.iter().flatten()).filter(|it| !stored(it).is_some_and(|old| covers(old, it)));
    let (refused, left): (Vec<_>, Vec<_>) = working.partition(|it| covers(&revocation, it));
    if !refused.is_empty() && 2 * left.len() <= members.len() {
        return Err(ApiError::conflict(
            "that would revoke a certificate which etcd still shows, and leave it no majority. Replace \
             etcd's copy of that certificate first, or mend the members that are down or revoked",
        ));
    }

    let mut edit = cluster
        .new_update()
        .replace(id.as_str(), earlier, &revocation);
    // Two revocations at the same moment must not each count on the other's member.
    for member in left {
        let other = revocation_id(member.role, &member.name);
        if other != id {
            edit = edit.expect(other.as_str(), stored(member));
        }
    }
    if let Some(caller) = caller {
        // Of two operators who revoke each other at the same moment, only one may succeed.
        let caller_id = revocation_id(caller.role, &caller.name);
        let about_caller = cluster.catalog.revocations.get(&caller_id);
        if about_caller.is_some_and(|entry| covers(entry, caller)) {
            return Err(ApiError::forbidden(format!(
                "the certificate of {caller} is revoked"
            )));
        }
        edit = edit.expect(caller_id.as_str(), about_caller);
    }
    let note = match request.every_certificate {
        true => format!("every certificate of {role} {name} is revoked"),
        false => {
            let serials: Vec<_> = request.serials.iter().map(ToString::to_string).collect();
            format!(
                "these certificates of {role} {name} are revoked: {}",
                serials.join(", ")
            )
        }
    };
    Ok((edit.note(note), revocation))
}

fn covers(revocation: &Revocation, identity: &Identity) -> bool {
    tidewater_transport::Revocation::from(revocation).covers(identity)
}

/// Whether the registry has, or has had, something that a certificate of this name would be for.
fn knows(catalog: &Catalog, role: Role, name: &str) -> bool {
    match role {
        Role::Host | Role::Libvirt | Role::Nova => name.parse::<HostName>().is_ok_and(|host| {
            // A host that was removed still has a waiver.
            catalog.hosts.contains_key(&host) || catalog.waivers.contains_key(&host)
        }),
        Role::Guest => name
            .parse::<DiskName>()
            .is_ok_and(|disk| catalog.names.contains_key(&disk)),
        Role::Controller
        | Role::Operator
        | Role::Maintainer
        | Role::Viewer
        | Role::Cinder
        | Role::Bridge
        | Role::Backup => false,
    }
}
