//! Records who has given each order.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use jiff::Timestamp;
use serde_json::Value;
use tidewater_api::{Event, EventKind};
use tidewater_cluster::store::{OrderEntry, RegistryUpdate, event, log_entry_id};

/// How much of a request is kept. An order may name thousands of hosts.
const REQUEST_CHARS_MAX: usize = 400;

/// An operator's request for a change. The gate makes one for every such request, whatever its route.
#[derive(Debug)]
pub struct Order {
    event: Event,
    /// Set once the order is in the registry, since a request may take several transactions.
    is_recorded: AtomicBool,
}

impl Order {
    /// Describes a request of `author`, unless it is a dry run. `target` is its path and its query.
    pub fn new(author: String, method: &str, target: &str, body: &[u8]) -> Option<Self> {
        let mut body = serde_json::from_slice::<serde_json::Map<_, _>>(body).unwrap_or_default();
        body.retain(|_, value| !says_nothing(value));
        body.sort_keys();
        if body.contains_key("dry_run") {
            return None;
        }
        let segments = Vec::from_iter(target.split(['/', '?']));
        let subject = |collection: &str, field: &str| {
            let in_path = segments
                .get(3)
                .filter(|_| segments[2] == collection)
                .copied();
            let listed = || {
                body.get(collection)?
                    .as_array()
                    .filter(|it| it.len() == 1)?
                    .first()
            };
            in_path.or_else(|| body.get(field).or_else(listed)?.as_str())
        };
        let new_disk = || {
            body.get("name")?
                .as_str()
                .filter(|_| body.contains_key("path") || target == "/v1/disks")
        };
        let mut message = format!("{method} {target}");
        if !body.is_empty() {
            message += &format!(" {}", Value::Object(body.clone()));
        }
        if let Some((end, _)) = message.char_indices().nth(REQUEST_CHARS_MAX) {
            message.replace_range(end.., "...");
        }
        let event = Event {
            by: Some(author),
            disk: (subject("disks", "disk").or_else(new_disk)).and_then(|it| it.parse().ok()),
            host: (subject("hosts", "host").or(subject("failovers", "to")))
                .and_then(|it| it.parse().ok()),
            vm: subject("vms", "vm").map(str::to_owned),
            ..event(EventKind::Order, "given", message)
        };
        let is_recorded = AtomicBool::new(false);
        Some(Self { event, is_recorded })
    }

    /// Adds the order to the `update` that carries it out, unless it is recorded already. A `result` that is
    /// only text is the id of what the order has started.
    pub fn add_to(&self, update: RegistryUpdate, result: &Value) -> RegistryUpdate {
        if self.is_recorded() {
            return update;
        }
        let mut event = self.event.clone();
        event.at = Timestamp::now();
        (event.message).extend(result.as_str().map(|id| format!(", as {id}")));
        update.put(log_entry_id(event.at).as_str(), &OrderEntry(event))
    }

    pub fn is_recorded(&self) -> bool {
        self.is_recorded.load(Relaxed)
    }

    pub fn set_recorded(&self) {
        self.is_recorded.store(true, Relaxed);
    }
}

fn says_nothing(value: &Value) -> bool {
    matches!(value, Value::Null | Value::Bool(false)) || value.as_array().is_some_and(Vec::is_empty)
}
