//! The types that all handlers share, and the paging of lists.

use std::ops::Bound::{self, Excluded, Unbounded};
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use tidewater_api::{Page, Paging};
use tidewater_cluster::{ApiError, ApiResult};

use crate::controller::Controller;

/// How long a handler waits for a host to report that it has acted on a change. Hosts report every
/// second, and count as down after five.
pub(super) const REPORT_TIMEOUT: Duration = Duration::from_secs(5);
/// The largest page, and the default. It bounds how long one request holds the state's lock.
pub(super) const PAGE_ITEMS_MAX: usize = 1000;

/// The extractor through which a handler gets the controller.
pub(super) type Shared = State<Arc<Controller>>;
/// A set of routes, together with their OpenAPI description.
pub(super) type Routes = utoipa_axum::router::OpenApiRouter<Arc<Controller>>;
/// A handler's result: a JSON body, or an error that becomes a `Problem`.
pub(super) type Reply<T> = ApiResult<Json<T>>;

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

/// Takes one page from `rest`, the items that follow the request's cursor. `cursor` gives the text
/// from which [`after`] can continue after an item.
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
