//! What all handlers take and give.

use std::ops::Bound::{self, Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use tidewater_api::{Page, Paging, ProblemKind};

use crate::controller::Controller;
use crate::failure::{ApiError, ApiResult};

/// How long an answer waits for a host to report that it has done what the record says.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
const PAGE_ITEMS_MAX: usize = 1000;

pub(super) type Shared = State<Arc<Controller>>;
pub(super) type Routes = utoipa_axum::router::OpenApiRouter<Arc<Controller>>;
pub(super) type Reply<T> = ApiResult<Json<T>>;

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = match self.0.kind {
            ProblemKind::Invalid => StatusCode::BAD_REQUEST,
            ProblemKind::Forbidden => StatusCode::FORBIDDEN,
            ProblemKind::NotFound => StatusCode::NOT_FOUND,
            ProblemKind::Conflict => StatusCode::CONFLICT,
            ProblemKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        };
        (status, Json(self.0)).into_response()
    }
}

/// The range of keys that follow the page's cursor.
pub(super) fn after<K>(
    paging: &Paging,
    parse: impl FnOnce(&str) -> Option<K>,
) -> ApiResult<(Bound<K>, Bound<K>)> {
    let Some(cursor) = &paging.after else {
        return Ok((Unbounded, Unbounded));
    };
    let key = parse(cursor).ok_or_else(|| ApiError::invalid("`after` must be a page's `next`"))?;
    Ok((Excluded(key), Unbounded))
}

pub(super) fn page<T>(
    paging: &Paging,
    rest: impl Iterator<Item = T>,
    cursor: impl Fn(&T) -> String,
) -> Page<T> {
    let mut rest = rest.peekable();
    let limit = paging
        .limit
        .unwrap_or(PAGE_ITEMS_MAX)
        .clamp(1, PAGE_ITEMS_MAX);
    let items: Vec<_> = rest.by_ref().take(limit).collect();
    Page {
        next: rest.peek().and(items.last()).map(cursor),
        items,
    }
}
