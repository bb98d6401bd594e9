//! Tells a disk's owner that a connection to a plain export has ended, whichever copy that is by then.
//!
//! Until an owner has heard that, other addresses wait for some seconds, and the disk is not reverted.

use std::sync::Arc;
use std::time::Duration;

use tidewater_ownership::Requester;
use tidewater_version::Version;

use super::OwnerProxy;
use crate::context::Backoff;
use crate::export::callers::Caller;
use crate::export::seats;
use crate::peer::handshake::{PeerHello, PeerRequest, PeerResponse, dial_at};

/// The longest pause between two tries. It is a judgement.
const RETRY_MAX: Duration = Duration::from_secs(2);

/// What one connection has to say as it ends.
#[derive(Debug)]
pub(in crate::export) struct Farewell {
    /// It only finds the owner, and has no route.
    proxy: Box<OwnerProxy>,
    caller: Arc<Caller>,
}

impl OwnerProxy {
    /// Returns another proxy for the same disk, with the same right to reach its owner.
    pub(in crate::export) fn sibling(&self) -> Self {
        let known = (self.record_cache.cached_record()).expect("it is known from the start");
        Self::new(&self.host, known, Requester::Plain).with_cert_proof(self.cert_proof.clone())
    }
}

impl Farewell {
    pub(in crate::export) fn new(proxy: OwnerProxy, caller: Arc<Caller>) -> Self {
        let proxy = proxy.into();
        Self { proxy, caller }
    }

    /// Whether every owner knows connections by their numbers.
    pub(in crate::export) fn is_understood(&self) -> bool {
        self.proxy.host.context.has_version(Version::ADDITIONS)
    }

    /// Says it, if an owner may know of the connection. The proxy that has `served` that knows best where the disk is.
    pub(in crate::export) fn say(self, served: Option<&OwnerProxy>) {
        let Some(has_closed) = self.caller.farewell() else {
            return;
        };
        // The socket must close now.
        let (connection, proxy) = (self.caller.connection.clone(), self.proxy);
        if let Some(served) = served {
            (served.record_cache.cached_record())
                .inspect(|it| proxy.record_cache.learn(it.clone()));
            proxy.redirect.lock().clone_from(&served.redirect.lock());
        }
        let (host, disk) = (Arc::clone(&proxy.host), proxy.record().id);
        let noted = connection.clone();
        let say_here = move |copy| {
            let own = host.disk(disk).and_then(|it| it.copy(copy));
            own.is_some_and(|own| seats::farewell(&own, &noted, has_closed))
        };
        if say_here(proxy.owner().copy) {
            return;
        }
        let context = Arc::clone(&proxy.host.context);
        context.runtime.clone().spawn(async move {
            let mut backoff = Backoff::up_to(RETRY_MAX);
            loop {
                let owner = proxy.owner();
                let hello = PeerHello {
                    disk,
                    copy: owner.copy,
                    request: PeerRequest::Farewell {
                        connection: connection.clone(),
                        has_closed,
                        cert_proof: proxy.cert_proof.clone(),
                    },
                };
                if owner.host == *context.name() {
                    if say_here(owner.copy) {
                        return;
                    }
                } else if !context.has_version(Version::ADDITIONS) {
                    return;
                } else if let Some(address) = proxy.address_of(&owner) {
                    match dial_at(&context, &owner.host, address, &hello).await {
                        Ok((_, PeerResponse::Done, _)) => return,
                        Ok((_, PeerResponse::Moved(to), _)) if to.epoch > owner.epoch => {
                            *proxy.redirect.lock() = Some(to);
                            continue;
                        }
                        Err(error) if error.is_forbidden() => return,
                        _ => {}
                    }
                }
                backoff.pause().await;
                if proxy.refresh().await.is_err() {
                    return;
                }
            }
        });
    }
}
