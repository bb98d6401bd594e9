//! Chooses among the addresses of a controller's name, for every HTTP client.
//!
//! The HTTP library tries the addresses of one family in turn, and a request's deadline may pass before it has given
//! up on the first. So it is told only of the address that has won [`choose_address`].

use std::collections::BTreeSet;

use parking_lot::Mutex;
use reqwest::dns::{Addrs, Name, Resolve, Resolving};
use tidewater_transport::choose_address;
use tokio::net::lookup_host;

/// The name and the port of each controller that this process has made a URL for. The library does not tell a
/// resolver the port.
static CONTROLLERS: Mutex<BTreeSet<(String, u16)>> = Mutex::new(BTreeSet::new());

/// Notes the port of the controller at `NAME:PORT`.
pub(crate) fn remember(address: &str) {
    if let Some((name, port)) = address.rsplit_once(':')
        && let Ok(port) = port.parse()
    {
        CONTROLLERS.lock().insert((name.to_ascii_lowercase(), port));
    }
}

pub(crate) struct Resolver;

impl Resolve for Resolver {
    fn resolve(&self, name: Name) -> Resolving {
        let port = |(known, port): &(String, u16)| (known == name.as_str()).then_some(*port);
        let ports = Vec::from_iter(CONTROLLERS.lock().iter().filter_map(port));
        Box::pin(async move {
            let addresses = match ports.is_empty() {
                true => Vec::from_iter(lookup_host((name.as_str(), 0)).await?),
                false => vec![choose_address(name.as_str(), &ports).await?],
            };
            Ok(Box::new(addresses.into_iter()) as Addrs)
        })
    }
}
