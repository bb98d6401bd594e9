//! The middleware that every request passes through. It authorizes the request, limits its size,
//! and forwards it to the leader if this controller cannot serve it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{Request, State};
use axum::http::header::{CONTENT_TYPE, HOST, ORIGIN};
use axum::http::request::Parts;
use axum::http::{HeaderMap, HeaderValue, Method, StatusCode};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use tidewater_api::wire::{
    AGENT_HEADER, DASHBOARD_HEADER, FIRST_MARK_HEADER, NO_RETRY_HEADER, REQUEST_ID_HEADER,
    RESPOND_ASYNC, RETRY_HEADER, VERSION_HEADER, base_url, is_dashboard_change,
};
use tidewater_cluster::{ApiError, ApiResult, Cluster};
use tidewater_policy::events::Order;
use tidewater_policy::reminders;
use tidewater_transport::{Identity, Role};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::access::{self, RouteTo};
use super::compare_and_swap::needs_leader;
use super::early_reports::{self, Early, Heard};
use super::relayed_reports::{self, Outbox};
use super::server::Peer;
use super::{openstack, parameters, plain_text, signs_of_life};
use crate::controller::{Caller, Controller, Leader};

/// Carries the `ROLE NAME` of the caller for whom a controller forwards a request. It is trusted
/// only if a controller sent it.
pub(super) const CALLER_HEADER: &str = "tidewater-caller";
/// `SERIAL ISSUED_AT` of that caller's certificate, so that the leader can tell if it is revoked.
const CERTIFICATE_HEADER: &str = "tidewater-caller-certificate";
/// That caller's address. It only names the author of an order where there is no TLS, and nothing can be proved.
const ADDRESS_HEADER: &str = "tidewater-caller-address";
/// The status with which a controller that is not the leader rejects a forwarded request.
const NOT_LEADER: StatusCode = StatusCode::MISDIRECTED_REQUEST;
/// The largest body of any request except a report. Like the other limits here, it is a generous
/// judgement, not a measurement.
const BODY_BYTES_MAX: usize = 512 << 10;
/// The largest report. A full report lists every copy on its host.
const REPORT_BYTES_MAX: usize = 8 << 20;
/// How long a client may take to send a request's body.
const BODY_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a request waits for a leader. It outlasts the elections that journal/registry.md
/// measures.
const LEADER_TIMEOUT: Duration = Duration::from_secs(4);
/// A report is turned away before its agent would give the connection up. Otherwise every election would
/// make the whole fleet connect anew.
const LEADER_TIMEOUT_OF_REPORTS: Duration = Duration::from_millis(700);
/// In a large fleet, reports that can wait and requests for orders outlast an election instead, unless this controller
/// has not read the registry for the next time, or is cut off from a leader that lives. They would otherwise go to the other controllers, which have no leader either.
const LEADER_TIMEOUT_IF_LARGE: Duration = Duration::from_secs(5);
const REGISTRY_SILENCE_MAX: Duration = Duration::from_secs(3);
/// How often a change that is still running checks the registry. The value is a judgement.
const REGISTRY_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The pause before the next attempt to reach a leader.
const FORWARD_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Authorizes a request, and then forwards it to the leader or runs its handler.
pub(super) async fn admit(
    State((controller, outbox)): State<(Arc<Controller>, Arc<Outbox>)>,
    request: Request,
    next: Next,
) -> ApiResult<Response> {
    let (mut parts, body) = request.into_parts();
    let mut caller = authorize(&parts)?;
    super::upgrades::note_old_agent(&controller, &parts)?;
    let (method, path) = (&parts.method, parts.uri.path());
    let may_only_plan = (caller.certificate.as_ref())
        .is_some_and(|it| !access::allows(it.role, &it.name, method, path));
    let is_change = access::is_operator_change(method, path) && !may_only_plan;
    // A refusal promises that no try took effect. One that comes before the stored result is read cannot.
    let early = |refusal: ApiError, caller: &Caller| match is_change && caller.is_retry {
        true => ApiError::unavailable(refusal),
        false => refusal,
    };
    let (limit, leader_timeout) = if parts.uri.path().ends_with("/report") {
        (REPORT_BYTES_MAX, LEADER_TIMEOUT_OF_REPORTS)
    } else {
        (BODY_BYTES_MAX, LEADER_TIMEOUT)
    };
    let Ok(Ok(body)) = timeout(BODY_TIMEOUT, to_bytes(body, limit)).await else {
        let why = format!(
            "a request's body must be at most {limit} bytes, and arrive in {BODY_TIMEOUT:?}"
        );
        return Err(early(ApiError::invalid(why), &caller));
    };
    if may_only_plan && !access::is_dry_run(&body) {
        let name = &caller.name;
        return Err(ApiError::forbidden(format!(
            "{name} may not {method} {path}, except as a dry run. Use a certificate with another role"
        )));
    }

    let body = match access::is_daemons_word(parts.uri.path()) {
        true => plain_text::flatten(body),
        false => body,
    };
    parameters::expect_known(&parts, &body).map_err(|it| early(it, &caller))?;
    caller.digest = is_change.then(|| digest(&caller, &parts, &body));
    caller.order = is_change.then(|| order(&caller, &parts, &body)).flatten();

    let is_collected = parts.uri.path().ends_with("/swap")
        && serde_json::from_slice(&body).is_ok_and(|it| needs_leader(&controller, &it));
    let route = match is_collected {
        true => RouteTo::Leader,
        false => access::route_to(&parts.method, parts.uri.path()),
    };
    let mut leader = controller.leader.subscribe();
    let (mut deadline, mut early_report) = (None, None);
    // The other controllers may reach the leader, so a request that was waiting for an election goes to them.
    let mut cut_off = controller.is_cut_off.subscribe();
    let is_held = outlasts_election(&controller, &parts);
    let mut unheard = access::reporting_host(&parts.method, parts.uri.path());
    let reminder = loop {
        let known = leader.borrow_and_update().clone();
        let reminder = (early_report.as_ref()).and_then(|it: &Early| it.reminder_for(&known));
        match known {
            Leader::This => break reminder,
            _ if route == RouteTo::Here => break None,
            // A request is forwarded at most once. Otherwise two controllers that each take the
            // other for the leader would pass it back and forth.
            _ if parts.headers.contains_key(CALLER_HEADER)
                || parts.uri.path() == relayed_reports::PATH =>
            {
                return Ok(NOT_LEADER.into_response());
            }
            Leader::Other(address) => {
                let body = reminder.as_ref().unwrap_or(&body);
                let response = tokio::select! {
                    response = forward(&controller, &outbox, &address, &parts, &caller, body) => response,
                    _ = leader.changed() => None,
                };
                if let Some(response) = response {
                    return Ok(response);
                }
                caller.is_retry = true;
            }
            Leader::Unknown => {
                if let Some(host) = unheard
                    .take()
                    .filter(|_| outlasts_election(&controller, &parts))
                {
                    deadline.get_or_insert_with(|| Instant::now() + LEADER_TIMEOUT_IF_LARGE);
                    let certificate = caller.certificate.as_ref();
                    match early_reports::hear(&controller, &outbox, host, certificate, &body).await
                    {
                        Some(Heard::Abridged(receipt)) => return Ok(receipt),
                        Some(Heard::Early(report)) => early_report = Some(report),
                        None => {}
                    }
                    continue;
                }
            }
        }
        // No election can be held without the registry, so the timeout starts once the registry has
        // responded.
        if deadline.is_none() && route == RouteTo::LeaderIfAny {
            controller.catch_up().await?;
        }
        let deadline =
            *deadline.get_or_insert_with(|| match outlasts_election(&controller, &parts) {
                true => Instant::now() + LEADER_TIMEOUT_IF_LARGE,
                false => Instant::now() + leader_timeout,
            });
        let mut next_leader = leader.clone();
        let retry_at = match *leader.borrow() {
            Leader::Unknown => deadline,
            _ => Instant::now() + FORWARD_RETRY_DELAY,
        };
        tokio::select! {
            _ = next_leader.changed() => {}
            () = sleep_until(retry_at) => {}
            _ = cut_off.changed() => {}
        }
        let is_over = Instant::now() >= deadline || (is_held && *cut_off.borrow());
        if is_over && *leader.borrow() != Leader::This {
            match route {
                RouteTo::LeaderIfAny => break None,
                _ => {
                    let host = access::reporting_host(&parts.method, parts.uri.path());
                    if let Some(host) = host.and_then(|host| host.parse().ok()) {
                        controller.stranded_hosts.add(host);
                    }
                    return Err(controller.lacks_registry("it cannot reach a leader"));
                }
            }
        }
    };
    let body = reminder.unwrap_or(body);

    // A backup has the key of every proof, so it is as good as a change.
    if caller.certificate.is_some() && (is_change || parts.uri.path() == "/v1/registry/backup") {
        controller.reach(Default::default()).await?;
        let is_complete = |cluster: &Cluster| !reminders::may_lack_revocations(cluster);
        (controller.until(|cluster| is_complete(cluster).then_some(()))).await;
    }
    (refuse_if_revoked(&controller, &parts, &caller).await).map_err(|it| early(it, &caller))?;
    let is_retried_change = caller.is_retry && is_change;
    let first_mark = caller.first_mark;
    let decided_at = caller.decided_at.clone();
    // An earlier try may arrive after a later one was refused, and must then do nothing at all.
    if is_change && let Some(refusal) = stored_refusal(&controller, &caller) {
        return Err(refusal);
    }
    if is_change && openstack::is_service(&caller) {
        let checked = controller.read(|it| openstack::authorize(it, &caller, &parts, &body));
        checked.map_err(|it| early(it, &caller))?;
    }
    parts.extensions.insert(caller.clone());
    // A leader's soft state is dropped when its term ends. A response is therefore valid only if
    // the term outlasts the handler.
    let leads = route != RouteTo::Here && *leader.borrow_and_update() == Leader::This;
    let lost_leadership = || Err(ApiError::unavailable("it no longer leads"));
    if route == RouteTo::Leader && !leads {
        return lost_leadership();
    }
    let mut term = leader.clone();
    let mut response = tokio::select! {
        Ok(()) = term.changed(), if leads => return lost_leadership(),
        error = until_registry_fails(&controller), if is_change => return Err(error),
        response = next.run(Request::from_parts(parts, Body::from(body))) => response,
    };
    if leads && leader.has_changed().unwrap_or(true) {
        return lost_leadership();
    }
    // A handler may wait after its change, and then answer from a registry that has forgotten it.
    if let Some(&mark) = decided_at.get()
        && controller.read(|cluster| cluster.catalog.may_have_lost_results(Some(mark)))
    {
        return Err(ApiError::unavailable(
            "the registry has restarted since the request was decided, and may have forgotten it",
        ));
    }
    // A refusal promises that no try took effect. A registry that was replaced cannot know that.
    if is_retried_change
        && response.status().is_client_error()
        && caller.has_failed_for_good.get().is_none()
        && controller.read(|cluster| cluster.catalog.may_lack_result(first_mark))
    {
        return Err(ApiError::unavailable(
            "the request is refused now, but the registry has restarted or has deleted old results, \
             and has no record of whether an earlier try took effect",
        ));
    }
    if is_retried_change && response.status().is_client_error() && caller.has_result.get().is_none()
    {
        return Err(store_refusal(&controller, &caller, response).await);
    }
    // Nearly every handler has recorded the order with its change, in `Controller::decide`.
    if response.status().is_success()
        && caller.has_result.get().is_none()
        && caller.order.as_ref().is_some_and(|it| !it.is_recorded())
    {
        let (caller, nothing) = (caller.without_request(), |it: &Cluster| {
            Ok((it.new_update(), ()))
        });
        if let Err(error) = controller.decide(&caller, nothing).await {
            tracing::warn!(%error, by = caller.name, "cannot record an order");
        }
    }
    if caller.has_lost_result.get().is_some() {
        (response.headers_mut()).insert(NO_RETRY_HEADER, HeaderValue::from_static("1"));
    }
    as_problem(response).await
}

/// See [`LEADER_TIMEOUT_IF_LARGE`].
fn outlasts_election(controller: &Controller, parts: &Parts) -> bool {
    let can_wait = match parts.method {
        Method::GET => controller.is_fleet_large(),
        _ => signs_of_life::can_wait(controller, &parts.headers),
    };
    can_wait
        && !*controller.is_cut_off.borrow()
        && access::is_routine(parts.uri.path())
        && (controller.confirmed_at.lock()).is_some_and(|at| at.elapsed() < REGISTRY_SILENCE_MAX)
}

/// Returns the refusal that another try of the caller's request has stored, if there is one.
fn stored_refusal(controller: &Controller, caller: &Caller) -> Option<ApiError> {
    controller.read(|cluster| caller.earlier_result(cluster)?.err())
}

/// Describes an operator's change for the log of events.
fn order(caller: &Caller, parts: &Parts, body: &[u8]) -> Option<Arc<Order>> {
    let author = caller
        .address
        .map_or(caller.name.clone(), |it| it.to_string());
    let target = parts.uri.path_and_query()?.as_str();
    Order::new(author, parts.method.as_str(), target, body).map(Arc::new)
}

/// Sums up who asks for what, so that a retry can be told from another request with the same id. The
/// layout of the JSON, and the order of its fields, make no difference.
fn digest(caller: &Caller, parts: &Parts, body: &[u8]) -> String {
    let mut body = serde_json::from_slice::<serde_json::Value>(body).unwrap_or_default();
    body.sort_all_objects();
    let (method, path) = (parts.method.as_str(), parts.uri.path());
    let query = parts.uri.query().unwrap_or_default();
    let request = serde_json::json!([caller.name, method, path, query, body]);
    blake3::hash(request.to_string().as_bytes()).to_hex()[..32].to_owned()
}

/// Stores the refusal of a retry that its handler has not stored, so that no earlier try can take effect
/// afterwards. Returns the error for the caller, which is no refusal if an earlier try has taken effect.
async fn store_refusal(controller: &Controller, caller: &Caller, response: Response) -> ApiError {
    let refusal = match as_problem(response).await {
        Err(refusal) => refusal,
        Ok(response) => {
            let body = to_bytes(response.into_body(), BODY_BYTES_MAX).await;
            let problem = serde_json::from_slice(&body.unwrap_or_default());
            problem.map_or_else(ApiError::unavailable, ApiError)
        }
    };
    let stored = controller.decide::<serde_json::Value>(caller, |_| Err(refusal.clone()));
    stored.await.err().unwrap_or_else(|| {
        ApiError::unavailable(format!(
            "an earlier try has taken effect, and its answer cannot be given again, because {refusal}"
        ))
    })
}

/// Returns once the registry is found to be unavailable. A change such as `disk create` waits for
/// further changes that agents make, and would otherwise wait for as long as the outage lasts.
async fn until_registry_fails(controller: &Controller) -> ApiError {
    loop {
        sleep(REGISTRY_CHECK_INTERVAL).await;
        if let Err(error) = controller.store.head().await {
            return error;
        }
    }
}

/// Refuses a caller whose certificate is revoked. The check in the TLS handshake is not enough: it
/// may have come before this controller had read the registry, or have been made by another
/// controller that has fallen behind.
async fn refuse_if_revoked(
    controller: &Controller,
    parts: &Parts,
    caller: &Caller,
) -> ApiResult<()> {
    let Some(certificate) = &caller.certificate else {
        return Ok(());
    };
    controller.postdated.note(certificate);
    // The health check and the metrics must answer while the registry is out of reach.
    if parts.uri.path().starts_with("/v1/") {
        controller.reach(Default::default()).await?;
    }
    if controller.security.is_revoked(certificate) {
        return Err(ApiError::forbidden(format!(
            "the certificate of {certificate} is revoked"
        )));
    }
    Ok(())
}

/// Describes a caller's certificate to the leader, as in [`CERTIFICATE_HEADER`].
pub(super) fn certificate_text(certificate: &Identity) -> String {
    format!("{} {}", certificate.serial, certificate.issued_at)
}

/// Reads a [`certificate_text`] of the caller for whom another controller forwards a request.
pub(super) fn parse_certificate(text: &str, role: Role, name: &str) -> Option<Identity> {
    let (serial, issued_at) = text.split_once(' ')?;
    Some(Identity {
        role,
        name: name.to_owned(),
        issued_at: issued_at.parse().ok()?,
        serial: serial.parse().ok()?,
        disk_id: None,
    })
}

fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    headers.get(name)?.to_str().ok()
}

/// Whether a browser's request is a change that the dashboard may make, and comes from this controller's
/// own page. Either of the two headers shows that: a page cannot choose its `Origin`, and another site's
/// page may add a header only if the server agrees beforehand, which no controller does.
///
/// This holds only under TLS. Without it, a site could point its own name at a controller.
fn is_from_dashboard(parts: &Parts) -> bool {
    let origin = header(&parts.headers, ORIGIN.as_str()).and_then(|it| it.strip_prefix("https://"));
    parts.method == Method::POST
        && is_dashboard_change(parts.uri.path())
        && parts.headers.contains_key(DASHBOARD_HEADER)
        && origin.is_some_and(|origin| Some(origin) == header(&parts.headers, HOST.as_str()))
}

/// Identifies the caller, and refuses a request that the caller's role does not allow.
fn authorize(parts: &Parts) -> ApiResult<Caller> {
    let peer = parts
        .extensions
        .get::<Peer>()
        .and_then(|peer| peer.0.as_deref());
    let method = &parts.method;
    let path = parts.uri.path();
    // A browser shows its certificate on behalf of any site that it visits.
    if !method.is_safe()
        && parts.headers.contains_key(ORIGIN)
        && !(peer.is_some() && is_from_dashboard(parts))
    {
        return Err(ApiError::forbidden(
            "a web page may only direct evacuations and rollouts, and only this controller's own page, under TLS. Use the command line",
        ));
    }
    let mut certificate = peer.cloned();
    let name = match peer {
        None => "anyone".to_owned(),
        Some(peer) => {
            let forwarded_for =
                header(&parts.headers, CALLER_HEADER).filter(|_| peer.role == Role::Controller);
            let (role, name) = match forwarded_for.and_then(|caller| caller.split_once(' ')) {
                Some((role, name)) => {
                    let role = role.parse().map_err(ApiError::invalid)?;
                    let forwarded = header(&parts.headers, CERTIFICATE_HEADER)
                        .and_then(|text| parse_certificate(text, role, name));
                    let missing = || ApiError::invalid(format!("cannot read {CERTIFICATE_HEADER}"));
                    certificate = Some(forwarded.ok_or_else(missing)?);
                    (role, name)
                }
                None => (peer.role, peer.name.as_str()),
            };
            if !access::allows(role, name, method, path)
                && !access::allows_dry_run(role, method, path)
            {
                tracing::warn!(by = format!("{role} {name}"), %method, path, "refused");
                return Err(ApiError::forbidden(format!(
                    "{role} {name} may not {method} {path}. Use a certificate with another role"
                )));
            }
            format!("{role} {name}")
        }
    };
    let request = match parts.headers.get(REQUEST_ID_HEADER) {
        Some(id) => uuid::Uuid::try_parse_ascii(id.as_bytes())
            .map_err(|_| ApiError::invalid("an idempotency key must be a UUID"))?,
        // The client gave no id, but forwarding may take more than one try, so the request needs
        // one.
        None => uuid::Uuid::new_v4(),
    };
    let first_mark = header(&parts.headers, FIRST_MARK_HEADER)
        .map(serde_json::from_str)
        .transpose()
        .map_err(|error| ApiError::invalid(format!("cannot read {FIRST_MARK_HEADER}: {error}")))?;
    let forwarded_from = header(&parts.headers, ADDRESS_HEADER).and_then(|it| it.parse().ok());
    let address = forwarded_from.or_else(|| parts.extensions.get::<Peer>()?.1);
    Ok(Caller {
        name,
        request: Some(request),
        digest: None,
        is_retry: parts.headers.contains_key(RETRY_HEADER),
        is_idempotent: access::is_idempotent(method, path),
        first_mark,
        decided_at: Default::default(),
        has_result: Default::default(),
        has_failed_for_good: Default::default(),
        has_lost_result: Default::default(),
        certificate,
        address: address.filter(|_| peer.is_none()),
        order: None,
    })
}

/// Forwards a request to `leader`, and returns its response. Returns `None` if it gave none, or is
/// no longer the leader.
async fn forward(
    controller: &Controller,
    outbox: &Outbox,
    leader: &str,
    parts: &Parts,
    caller: &Caller,
    body: &Bytes,
) -> Option<Response> {
    if let Some(host) = access::reporting_host(&parts.method, parts.uri.path())
        && let Some(receipt) = outbox.relay(host, caller.certificate.as_ref(), body).await
    {
        return Some(receipt);
    }
    let url = format!(
        "{}{}",
        base_url(leader, &controller.security),
        parts.uri.path_and_query()?
    );
    let json = HeaderValue::from_static("application/json");
    let mut request = (controller.relay.client())
        .request(parts.method.clone(), url)
        .body(body.clone());
    request = request
        .header(CALLER_HEADER, &caller.name)
        .header(REQUEST_ID_HEADER, caller.request?.to_string());
    for name in [
        CONTENT_TYPE.as_str(),
        AGENT_HEADER,
        FIRST_MARK_HEADER,
        RESPOND_ASYNC.0,
        VERSION_HEADER,
    ] {
        if let Some(value) = parts.headers.get(name) {
            request = request.header(name, value);
        }
    }
    if let Some(certificate) = &caller.certificate {
        request = request.header(CERTIFICATE_HEADER, certificate_text(certificate));
    }
    if let Some(address) = caller.address {
        request = request.header(ADDRESS_HEADER, address.to_string());
    }
    if caller.is_retry {
        request = request.header(RETRY_HEADER, "1");
    }
    let response = request
        .send()
        .await
        .ok()
        .filter(|response| response.status() != NOT_LEADER)?;
    let mut relayed = Response::builder()
        .status(response.status())
        .header(CONTENT_TYPE, json);
    if let Some(value) = response.headers().get(NO_RETRY_HEADER) {
        relayed = relayed.header(NO_RETRY_HEADER, value);
    }
    relayed.body(response.bytes().await.ok()?.into()).ok()
}

/// Turns the router's own plain-text rejections into a `Problem`. A client takes any other error
/// body for the response of something that is not a controller.
async fn as_problem(response: Response) -> ApiResult<Response> {
    let is_json = header(response.headers(), CONTENT_TYPE.as_str()) == Some("application/json");
    if is_json || !response.status().is_client_error() {
        return Ok(response);
    }
    let text = to_bytes(response.into_body(), 4096)
        .await
        .unwrap_or_default();
    Err(match String::from_utf8_lossy(&text) {
        text if text.is_empty() => {
            ApiError::not_found("there is no such call. /openapi.json lists them")
        }
        text if text.contains("unknown field") => ApiError::invalid(format!(
            "{text}. If that option is new, finish upgrading the cluster first"
        )),
        text => ApiError::invalid(text),
    })
}
