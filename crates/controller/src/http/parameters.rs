//! Refuses a request that has a parameter or a body which its call does not take.
//!
//! A handler sees only what it extracts, so a misspelt or misplaced `dry_run` would otherwise be
//! ignored. What each call takes is read from the API's own description. The types of the bodies refuse
//! unknown fields themselves.

use std::collections::HashMap;
use std::sync::LazyLock;

use axum::extract::{MatchedPath, Query};
use axum::http::Method;
use axum::http::request::Parts;
use tidewater_cluster::{ApiError, ApiResult};
use utoipa::openapi::RefOr;
use utoipa::openapi::path::{Operation, ParameterIn};

use super::access;

/// What one call takes, apart from its path.
struct Takes {
    parameters: Vec<String>,
    body: bool,
}

/// The calls of the API, by their methods and the patterns of their paths.
static CALLS: LazyLock<HashMap<(Method, String), Takes>> = LazyLock::new(|| {
    let mut calls = HashMap::new();
    for (path, item) in super::routes().into_openapi().paths.paths {
        for (method, operation) in [
            (Method::HEAD, item.get.clone()),
            (Method::GET, item.get),
            (Method::POST, item.post),
            (Method::PUT, item.put),
            (Method::DELETE, item.delete),
        ] {
            calls.extend(operation.map(|it| ((method, path.clone()), Takes::from(it))));
        }
    }
    calls
});

impl From<Operation> for Takes {
    fn from(operation: Operation) -> Self {
        let parameters = operation.parameters.into_iter().flatten();
        let in_query = parameters.filter_map(|parameter| match parameter {
            RefOr::T(it) if it.parameter_in == ParameterIn::Query => Some(it.name),
            _ => None,
        });
        Self {
            parameters: in_query.collect(),
            body: operation.request_body.is_some(),
        }
    }
}

/// Fails if the request's handler would ignore any part of it.
///
/// The calls of daemons are exempt. They may come from another version, and their additions are made
/// so that a controller can do without them.
pub(super) fn expect_known(parts: &Parts, body: &[u8]) -> ApiResult<()> {
    let path = parts.uri.path();
    if !path.starts_with("/v1/") || access::is_for_agents(path) {
        return Ok(());
    }
    let pattern = parts.extensions.get::<MatchedPath>();
    let call = pattern.map(|pattern| (parts.method.clone(), pattern.as_str().to_owned()));
    // The router refuses a call that does not exist.
    let Some(takes) = call.and_then(|call| CALLS.get(&call)) else {
        return Ok(());
    };
    let refuse = |what: &str| {
        let parameters = match takes.parameters.join(", ") {
            names if names.is_empty() => "no parameters".to_owned(),
            names => format!("only {names}"),
        };
        let body = if takes.body { "a JSON body" } else { "no body" };
        Err(ApiError::invalid(format!(
            "{} {path} does not take {what}. It takes {parameters} in its query, and {body}. \
             /openapi.json describes it",
            parts.method
        )))
    };
    let Query(given): Query<Vec<(String, String)>> =
        Query::try_from_uri(&parts.uri).map_err(ApiError::invalid)?;
    if let Some((name, _)) = (given.iter()).find(|(name, _)| !takes.parameters.contains(name)) {
        return refuse(&format!("the parameter {name:?}"));
    }
    let says_nothing = || {
        let fields = serde_json::from_slice::<Option<serde_json::Map<_, _>>>(body);
        body.trim_ascii().is_empty() || fields.is_ok_and(|it| it.unwrap_or_default().is_empty())
    };
    match takes.body || says_nothing() {
        true => Ok(()),
        false => refuse("a body"),
    }
}
